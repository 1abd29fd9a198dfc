# Two stubs before the tracker

## Problem

Building in two steps pays only if most events are rejected on a few boards. The muon lines began with `muons`, which reads the tracker around every stub, and half of all events have one.

## Options

Shares are of the beam, over the generator's library of collisions, with 480 boards.

| First requirement of the muon lines | Events whose muon lines read the tracker | Same passes? |
|---|---|---|
| `muons`, as before | 48 to 52% | |
| One stub | The same | By construction |
| **Two stubs** | 0.8 to 0.9% | Measured |

Two muons nearly always mean two stubs, but not by construction: two tracks could match one stub. We compared whole outcomes under both menus for every collision of 124 libraries, with 12 to 480 boards and 99 seeds, and found no difference. Collisions from a `signal` file were not compared.

At the highest level, 56 of 480 boards are fetched first and 1.7% of events are needed whole. The quiet event's work falls from 17,900 steps to 16,900 and the mean by 3%. The busy event's rises by 8%.

## Boards that are not there yet

An unfetched board has an offset of its own. Asking for it sets a flag and returns nothing, and whatever the algorithm then gives is thrown away. A panic would have been simpler, but an algorithm can recover from one, and it costs the instance its scratch memory. An algorithm that indexes the bytes itself panics on that offset, which also means "build it whole".
