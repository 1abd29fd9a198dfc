# What a lost packet costs

## The problem

A slice waits for a grant to reach every readout, and for a piece to come back from each. TCP repairs a loss in the middle of a message within a round trip. The loss of its last packet shows only at a timeout, which is at least 200 ms.
With 60 readouts and 1% of the packets lost, most slices met one. Residence reached 924 and 1,417 ms, and a site at half load went to the top prescale. Only the links to the stores had a shorter timeout, of 50 ms.

## Options

Linux 6.15 lets a socket set its least timeout (`TCP_RTO_MIN_US`), and the longest delay of its acknowledgements (`TCP_DELACK_MAX_US`).

The site had 30 readouts with ports of 120 Mbit/s and 17 builders with 320, at an MTU of 60,000, in a network namespace on three cores of a busy virtual machine. Each fill took 15 s, at 30,000 events/s of 7.5 KB. The settings took turns, and each cell lists the fills in order.

| Least timeout | Packets lost | Median residence, ms | Worst | Partly built | Segments sent needlessly, of about 380,000 | Timeouts |
|---|---|---|---|---|---|---|
| 200 ms | 1% | 258, 250, 250 | 804, 812, 917 | 0, **6%, 15%** | 4,269, 4,174, 3,962 | 98, 84, 83 |
| **50 ms** | 1% | 193, 176, 193 | 605, 535, 552 | None | 5,925, 5,672, 5,234 | 161, 128, 126 |
| 20 ms, acknowledging within 8 | 1% | 168, 160, 152 | 586, 511, 450 | None | 11,227, 9,837, 10,373 | 618, 675, 581 |
| 200 ms | None | 152, 143, 129 | 503, 627, 567 | None | 4,498, 4,084, 4,608 | 1, 0, 2 |
| **50 ms** | None | 152, 143, 160 | 523, 593, 513 | None | 4,612, 4,808, 4,847 | 34, 26, 20 |
| 20 ms, acknowledging within 8 | None | 143, 135 | 508, 583 | None | 9,514, 10,260 | 415, 427 |

A third fill of the last row ran into another test on the same cores, and is left out.

**We chose 50 ms on every data link, and left acknowledgements alone.** It brings the worst residence under loss down to that of a fill with none. Going to 20 ms saves another 25 ms of the median under loss. But on a sound network it doubles the needless segments, and makes fifteen times the needless timeouts.
It is also below the 40 ms for which a peer may delay an acknowledgement, and a peer on an older kernel or version cannot be told to be quicker. [On crowded tunnels](the-tail.md) even 40 ms tripled the segments that were sent again, and gained nothing, so 50 ms may cost some there too. That has not been measured again.

The cost on a sound network is about 25 needless timeouts a fill, presumably where a port's queue held a packet for over 50 ms, and 8% more needless segments. Neither showed in residence.

[The model](a-model-of-the-site.md) agrees. With 60 readouts and 1% lost, its worst residence falls from 747–1,190 ms to 325–404, and six seeds of six stop shedding.

## Shallow ports

`bench/incast` ran with 48 readouts and `-store-queue 128`, twice for each setting, on the same three cores. Neither `saturated.yaml` nor `uneven.yaml` had a timeout or a drop with any setting.
The saturated ports carried 73 and 69% of the link with 200 ms, and 68 and 77% with 50. The cores were the limit. With a queue of 48 KiB, one fill each dropped 145 and 216 packets, and neither had a timeout. The full test, with 480 readouts, did not start on three cores.
