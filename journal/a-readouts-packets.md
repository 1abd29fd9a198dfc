# A readout's packets

## The problem

On [many virtual machines](where-the-time-goes.md), two thirds of a readout machine's processor time goes to the network's tunnel, and its host starves it at times. The tunnel's cost follows packets, bytes and wake-ups, and a small packet costs it about half as much as a full one. Nobody had counted the packets.

## The count

A site of 20 one-board readouts and nine builders ran at 45,000 events/s of 5 KB, so that its pieces were about as large as in the brief's test. Four ordinary readouts and a hot one were in a namespace of their own. A small program carried their packets between two TAP devices, at an MTU of 60,000 and with a round trip of 3 ms. Each column is 5 s of one fill.

| Packets for each piece | An ordinary board, before | After | A hot board, before | After |
|---|---|---|---|---|
| The piece's size, KB | 95 | 103 | 307 | 341 |
| Grants | 1 | 1 | 1 | 1 |
| Data | 2.2 | 2.5 | 5.8 | 6.3 |
| The builder's acknowledgements | 2.2 | 1.5 | 4.2 | 3.5 |
| Round trips | 1.0 | 1.0 | 1.5 | 1.4 |

- **Two packets in five were acknowledgements.** Linux acknowledges every packet on a link that has been idle for longer than its timeout, and a builder's link to one readout is idle between slices.
- The readout's acknowledgement of a grant rides on the piece, and the frame shares a packet with the records. There is nothing to gain in either.
- Everything else is small. The dispatcher's calls take three packets each, and a heartbeat about five. On the full site that is under 20 packets a second for each readout, beside about 2,000 for its pieces. The two sentinels get about 100 calls a second more. A standby link carries a few packets a second, and keepalives do not show.
- The index is 1.6% of the unpacked bytes.

The same count on loopback was worse. A piece of 389 KB took 9.3 packets of data where 6.4 would do, and 8.6 acknowledgements. `splice` hands TCP sixteen pages at a time, which is 53 bytes more than a packet holds, and each acknowledgement came back in time to push that remainder out by itself.

## Options

These fills had 120 readouts on loopback, on 16 cores, at 6 GB/s. The machine's speed drifted by a fifth between them, so each cost is a multiple of the generators' in the same fill. Every fill had the same 94,200 pieces.

| | Packets, millions | Readouts' cost | Farm's cost | Segments sent again |
|---|---|---|---|---|
| Before, two fills | 2.47, 2.47 | 1.60, 1.56 | 3.39, 3.39 | 37, 63 |
| `TCP_CORK` around each lent piece | 1.81 | 1.45 | 3.33 | 82 |
| **The builder delays its acknowledgements, and sends one after each piece** | 1.28 | 1.39 | 3.44 | 229 |
| Both, two fills | 1.25, 1.25 | 1.36, 1.36 | 3.44, 3.38 | 475, 317 |

The delay was kept, and takes 12% off the readouts there. The cork adds 2% to that for two more system calls, so it was left out. The segments that are sent again are TCP's probes, which go out when a builder is slow to read. None of these fills had a timeout.

A link through a port is [throttled](one-grant-for-a-part.md), and its kernel still acknowledges every second packet, so the gain there is smaller: 0.6 acknowledgements for each packet of data in place of 1.0, and 0.55 in place of 0.7 for a hot board. Behind the shallow ports of `bench/incast`, with 48 readouts, one fill each of `saturated.yaml` carried 99.2% of the link before and 98.9% after. Neither they nor those of `uneven.yaml` had a drop or a timeout, and builders sent 4 to 5% more packets.

**A link's share of the window is now at least ten packets,** which TCP sends in one round trip after a pause. On the full site it was 262 KB, so a hot board's piece of 550 KB took three round trips, or two if it was packed. On Ethernet nothing changes. The small site had a share of 418 KB already, and there the change took a hot piece from 1.6 round trips to 1.4. The rest are trains of busy events.

On [the whole site](whose-tail.md#where-the-time-goes), a readout machine's network took 0.57 of a core against the last release's 0.66. That is for all the changes since, and one fill of the old program.

## Wrong guesses, and what was not tried

- The first count ran over a veth pair, with no delay. It showed the split packets of loopback, which a network with a round trip does not have.
- We expected calls, heartbeats and keepalives to matter. They are about 1% of the packets.
- A piece with no acknowledgement at all would need a timeout longer than the pause between two slices, and [a lost packet](a-lost-packet.md) would then cost that long.
- Slices of twice the size would halve the grants and wake-ups, but each takes the builder twice as long, and [residence has no room for that](larger-slices.md#the-roofline-of-this-shape).
