# Twice the rate, from 480 sources

## The question

Does `bench/sites/480-readouts.yaml` pass at 400,000 events/s on 1,000 cores with no spill? Is that 1.5 times the top rate of `f2fe9f4` on the same machines?

One machine cannot answer this. It carries an eighth of that rate, and it has neither a network nor machines of different speeds.

## The rule for choosing machines

This rule was written before the first run. The site has 250 virtual machines of four cores. `bench/sites/probe.py` measures what a gigabyte of network traffic costs each of them. The readouts get the cheapest machines, then control, then the stores, and the farm gets the rest (`bench/sites/layout.py`). No machine is replaced for being slow. Both programs run on the same layout.
