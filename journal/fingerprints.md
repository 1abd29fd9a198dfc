# What the farm can run

## Problem

An algorithm that was changed without a new version gave two sets of decisions under one menu version. And `menu switch` checked only control's own program, so a menu that the farm lacked stopped all building.

## Detecting a change

| Option (only the last was built) | Outcome |
|---|---|
| Pin the executable's hash | Any rebuild, and any other processor, would refuse every stored menu |
| Hash the algorithm's machine code | The same with any new compiler, and it misses what the algorithm calls |
| Put a fingerprint of its output in the version | A change would pass in silence as a new menu, and a version could not be computed without running algorithms |
| **Store that fingerprint beside the version, in the text** | Chosen. It travels wherever the text does: to builders, raw files and recovery |

The fixed events are 33 synthetic collisions, three of each process, in 166 KB. Rows are hashed as text, since processors give a NaN different bits, and the built-in algorithms' fingerprints are the same on amd64 v1, v3 and emulated arm64. Work is left out, so an algorithm may be made faster. A crash or hang on those events is itself the fingerprint, which is why they are taken in a child.

A change that leaves all 33 events alone is missed. So sheets also name the programs that judged them.

The same executable is no proof, since it may load [another model](bugs/another-model-file.md). So each judging process checks the algorithms that it uses, and the beam [waits for no other check](bugs/a-slow-fingerprint-stalls-the-farm.md).
If some events were fatal, the text lists the others under `NAME events`, and only those are run again.

## Asking the farm

We first meant each heartbeat to list the node's algorithms. But a fingerprint depends on the menu's calibration and on the versions of what the algorithm needs, and a list says nothing of a menu key that an older program cannot read. So control asks nodes to try the menu itself. Until a node has answered, the answer of another with that executable holds for it.

## Menus that were stored before releases

This detail comes from [the manual](../docs/upgrading.md), which keeps what a user must know.

Kestrel `f2fe9f4` and earlier stored every menu in that way. If such a menu uses your own algorithms, it runs only in a program that registers them, with their model files in place and with no confinement. Its fingerprints also cover the algorithms' examples, and are checked again whenever a worker starts. The program may drop algorithms that no line uses, and an algorithm may gain a constant whose default changes no row.

Those versions stored no fingerprints under `stage2_calibration`. On a site with its own boards, control adds them when such a menu next comes into force, and its version stays the same.
