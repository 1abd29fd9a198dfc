"""Prints the run and ID of every event in the Parquet files below a folder. It shares no code with Kestrel."""

import sys
from pathlib import Path

import pyarrow.parquet


def main(folder: Path) -> None:
    for path in sorted(folder.glob("run-*/*.parquet")):
        for row in pyarrow.parquet.ParquetFile(path).read(columns=["run", "event"]).to_pylist():
            print(f"{row['run']}/{row['event']}")


main(Path(sys.argv[1]))
