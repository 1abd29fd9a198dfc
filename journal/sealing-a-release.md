# How a release is sealed and confined

## The problem

Kestrel recognises an algorithm by its results on a few fixed events. That misses any change that leaves those events alone, so a node with another model file can decide differently under the same menu version. The cure is to identify code by the hash of everything that it can read. That needs two things: a complete list of its files, and certainty that it reads no other.

`internal/selection/release` and `internal/selection/sandbox` provide those.

## Identity

A release's hash covers a list of its files, with each file's own hash. One hash over an archive was the alternative. The list was chosen because files can then be hashed and fetched side by side, and a weekly release that keeps its large model need not send the model again. This choice was not measured.

The list includes the shared libraries that the release's programs load at their start, down to the C library and its loader. Otherwise an upgrade of one machine's maths library could change a decision. The libraries are found by one call of `ldd`, and not by a copy of the loader's rules. A library that is opened later with `dlopen` is not found that way, so its author must put it in the folder.

## Confinement

| Option | Why it was or was not chosen |
|---|---|
| User and mount namespaces | Many sites forbid them to users other than root. Not tried. |
| Confine one thread of the node, and start the release from that thread | The release would share a Landlock domain with a thread of the node, and Landlock does not keep the members of one domain apart. Not tried. |
| Start Kestrel again, confine that process with Landlock and seccomp, and replace it with the release | Chosen. It needs no root, and Linux 6.2. |

Landlock does not cover `chmod`, and its older versions cover neither sockets nor signals. So the seccomp filter lists the calls that are allowed, and refuses all others. The test tries each forbidden thing twice, confined and free, so that a refusal shows something.

Neither mechanism covers a descriptor that is already open. At first, a release inherited whatever the node's own parent had left open. That was noticed only because such descriptors kept a release from being forked. They are now closed.

A confined program can still learn whether a file exists, and its size and times, since Landlock does not restrict `stat`. It can also read the clock and draw random numbers. Only comparing a release's results between nodes can catch a dependence on those.

## A trial with a real library

A C++ program with ONNX Runtime 1.24.2 and a model of 1 MB came to 11 files and 56 MB. In one run on two cores, sealing took 67 ms and making a verified copy took 55 ms. The copy then gave the right product of two matrices, confined and with two threads.

ONNX Runtime could not read `/proc/cpuinfo`, and warned that it might be slower for that. Whether it is slower was not measured. If it is, that file should be allowed, since a program can learn as much from the `cpuid` instruction.

## How libraries are found

This detail comes from [the manual](../docs/releases.md), which keeps what a user must know.

`release put` adds every shared library that the folder's programs and libraries are linked to, down to the C library. It finds them as `ldd` does, so set `LD_LIBRARY_PATH` if they are in an unusual place, and it prints where it found each. A library that `ldd` misses is looked for in the folder. The folder is refused if a name could mean two files: if it has two different libraries of a name that `ldd` misses, or one that differs from the library that `ldd` finds elsewhere. Put a library that you open with `dlopen` in the folder yourself. It is found by name if it lies beside a library of the folder that your program is linked to, or in a folder that `LD_LIBRARY_PATH` names under `environment`, which comes first, or in your program's run path. If Kestrel cannot keep the order in which your code would find two versions of it, the folder is refused. A symbolic link that leaves the folder is refused.
