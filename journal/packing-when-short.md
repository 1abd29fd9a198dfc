# Packing only while a port is short

## The problem

Readouts [packed every piece](packing-pieces.md) for another machine. That lets a full port carry two fifths more events, but it only costs processor time where the port has room.

The hard part is to tell a short port from a short processor. Both make pieces late, and packing makes the second worse.

## Options

| Sign that a port is short | Verdict |
|---|---|
| The network card's stated speed | Not built. A virtual card states none or a false one, and the narrow place may be in the switch |
| The window is full, or fetches are slow | Not built. A busy processor gives the same signs |
| TCP's smoothed round trip | Not built. One delayed acknowledgement of 40 ms would spoil it for many pieces |
| **At the readout: a quarter of the sampled pieces are still unacknowledged after 2 ms** | Kept |
| **At the builder: records need 40% of the best rate seen, and most pieces are still arriving when it comes to read them** | Kept. The grant then asks for packing |

Both of the chosen signs come from the kernels' queues, so a program that is slow to run does not produce them. The builder counts unpacked bytes, so packing does not hide its shortage. The readout's sign does vanish once it packs, so the readout keeps packing for 2 s and then looks again.

## What it gains by itself

These are the fills of [larger slices](larger-slices.md), in which no port is short.

| CPU-s/GB of readouts and farm | Always packing | Only when short |
|---|---|---|
| Parts are cut by the window | 5.74, 6.45, 5.85 | 4.95, 5.29, 4.87 |
| With [one grant for a part](one-grant-for-a-part.md) | 5.21, 5.36, 5.09 | 4.53, 4.47, 4.52 |

Behind full ports of 1 Gbit/s, builders still received 67 to 69 packets for each event. That was 66 when readouts always packed, and 92 when they never did.

A builder at first began without packing, and needed over half a second to find its port short. With that version, `bench/incast/uneven.yaml` with 48 readouts once reached a residence of 1,125 ms, against 478 for the old program. Two traced runs had 257 and 380 ms, and the machine was crowded, so the cause was not shown. A builder now asks for packing until it has measured its port.

## Not shown

The readout's sign has only been tested against a model. Neither sign has run on a network of tunnels, whose cost falls on the processors.
