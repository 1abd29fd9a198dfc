# Twice the rate, from 480 sources

## The question

Does `bench/sites/480-readouts.yaml` pass at 400,000 events/s on 1,000 cores with no spill? Is that 1.5 times the top rate of `f2fe9f4` on the same machines?

One machine cannot answer this. It carries an eighth of that rate, and it has neither a network nor machines of different speeds.

## The rule for choosing machines

This rule was written before the first run at full size, and after the trials with a quarter of the site. The site has 29 virtual machines of four cores and 294 of three, which is 998 cores. `bench/sites/probe.py` measures how much each can send and receive.

- The 24 fastest machines of four cores each get one hot board. The other five run control and the two farm nodes that dispatch.
- The 114 fastest machines of three cores get the other boards, the next 30 get the stores, and the slowest 150 are the farm.

No machine is replaced for being slow. Both programs run on the same layout, which `bench/sites/layout.py` writes.

**The second rule** was written after three fills on that layout, and before any on the next. The probe had not foretold which machines their hosts would starve. Each machine is now ranked by the processor time that it used or had stolen in those fills, against the median of the machines with the same work. The best 150 get the readouts, each in proportion to its speed, and a hot board goes only to a machine that sent at least 300 MB/s in the probe. The stores and control stay where they were, and the farm gets the other 138.
