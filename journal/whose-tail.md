# How much of the tail is Kestrel's own?

## The question

This was written before any machine was borrowed. [The brief's test](the-briefs-test.md) has failed 13 fills of 13 on many machines, mostly because their hosts starve some readout machine. Another plain repeat would teach nothing. So we ask, for each fill:

1. What is the least residence that its starved machines allowed, and what was Kestrel's?
2. Did each spell of shedding begin with a starved machine, and end within 3 s of its recovery?
3. Was there dead time, and did the dispatcher's death stay under 1 s?
4. What breaks first above 200,000 events/s?

One machine cannot answer this, since it has neither a network nor hosts that starve single readouts, and it does not carry that rate. A quarter of the site did not foretell the whole. So the smallest cluster that answers it is the whole site: 250 machines of four cores, placed by [the first rule](the-briefs-test.md#the-rule-for-placing-the-nodes), with their clocks set from one of them. The new program takes up to five fills, or three if they all fail alike. `52283076` takes one between them, and the new program one more at a higher rate.

[`starvation.py`](../bench/sites/starvation.py) computes the least residence from each readout machine's processor time, which is read ten times a second.
