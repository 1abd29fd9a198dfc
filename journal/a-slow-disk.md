# When the disk is slow for a moment

## The problem

At 80% of the roofline, `bench/rate/reference.yaml` had processor time to spare, but its writes sometimes took 200 to 600 ms for seconds on end. Every failure in six fills began in such a spell.
