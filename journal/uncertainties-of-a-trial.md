# Uncertainties of a menu's trial

`menu try` once gave "0/s" for a line that then saved about 4 events a second, because no event of a small sample had passed it. It also gave no bytes, and the effect of a change had to be read from two reports.

A sample's events have weights, and a sampled line adds a probability in place of a count. So the square root of the count is wrong. The error is that of a weighted mean, which needs three sums for each figure. A bootstrap was rejected, since it would keep every event's result for each of 1,000 lines. In a test of 4,000 samples with weights of 1 and 9, the stated errors are within 4% of the true spread.

That error is zero when no event passes. The report then gives a limit of three events, out of the sample's effective size. Using one such event as a floor for every error was rejected. Generated samples have rare signals with tiny weights, and the floor would give a line that rests on 365 events an error of many times its rate.

A comparison judges each event under both menus, and takes the error of the differences. In the manual's tour, the parked rate is 526 ± 15/s, and its change is known to ± 0.3/s.

The generator fixes each process's share, and the errors do not use that knowledge. So on generated collisions they are too large for a line that takes nearly all of a process.
