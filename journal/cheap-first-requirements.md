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

Two muons nearly always mean two stubs, but not by construction: two tracks could match one stub. The generator puts a lone muon's hadrons more than 2 rad from it, so only a false track could. None did in 1,774 libraries, and whole outcomes equal the last release's in 144 more, 24 of them with `signal` files. A muon with a second track within 15 mm of it does differ: it passed as two muons, and is now rejected. No requirement can pass that event without reading the tracker.

At the highest level, 56 of 480 boards are fetched first and 1.7% of events are needed whole. The quiet event's work falls from 17,900 steps to 16,900 and the mean by 3%. The busy event's rises by 8%.

## Boards that are not there yet

An unfetched board has an offset of its own. Asking for it sets a flag and returns nothing, and whatever the algorithm then gives is thrown away. A panic would have been simpler, but an algorithm can recover from one, and it costs the instance its scratch memory. An algorithm that indexes the bytes itself panics on that offset, which also means "build it whole".
