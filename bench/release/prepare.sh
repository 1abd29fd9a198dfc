#!/bin/sh
# prepare.sh FOLDER MEGABYTES makes two releases and their menus for release.yaml. The new release has a file of that size.
# In that folder, run:
#
#   kestrel fill release.yaml --release old --release new --menu old.yaml --menu new.yaml
#
# On a site of several machines, only the machine of readout-0 needs the folder and those flags.
set -eu
source=$(cd "$(dirname "$0")/../.." && pwd)
for name in old new; do
	mkdir -p "$1/$name"
	cc -O2 -DCREDENTIALS='"/nonexistent"' -I"$source/include" -o "$1/$name/tagger" "$source/test/system/testdata/tagger.c"
	printf '\0' >"$1/$name/model"
	cat >"$1/$name.yaml" <<END
name: $name
release: $name
streams: {tagged: {priority: protected}}
lines:
  - {name: tag, stream: tagged, stage1: ["any(tagger, score > 8.5)"]}
END
done
head -c "${2}000000" /dev/urandom >"$1/new/weights"
