# The brief's test on many machines

## The question

Does [`480-readouts.yaml`](../bench/sites/480-readouts.yaml) pass at 200,000 events/s on at most 1,000 cores, in five fills of five? It has 480 readouts and no spill. Farm nodes die, hang and limp, and then the dispatcher, a rack and control's leader are killed.

One machine cannot answer this. It carries under half of that rate, and it has neither a network nor machines of different speeds. [The last attempt](twice-the-rate.md) failed, and the handover, the planner and the readout have changed since.

## The rule for placing the nodes

This rule was written before any machine was started. The site has 250 virtual machines of four cores, because their network delays the first packet to a peer once there are more than 256. `bench/sites/probe.py` is run once, and the machines are ranked by the lesser of what they sent and received. `bench/sites/layout.py` then gives the fastest 120 to the readouts, the next two to the dispatchers, three to control, 20 to the stores, and the slowest 105 to the farm. No machine is replaced or moved for being slow, and every program runs on the same layout.

A quarter of the site comes first, with the same load on each machine. It has 120 boards and events of 30 KB, on 30 machines of readouts, 26 of the farm, six of stores, two dispatchers and three of control. A quarter as many farm nodes are hit by each fault, rounded up.
