# The launcher's own signal passed for an interruption

**Found by** the full run of the tests, in which `TestAProgramWithAnEarlierHeaderIsStillForked` failed once.

**How it showed.** A release whose signals need the node's approval was said to have had one interrupted, and its workers were then set up separately and not forked. No decision was wrong. On crowded cores, with the race detector, the test failed 4 times in 711.

**The cause.** The Go program that confines a release and then executes it is preempted by a signal if it runs for 10 ms. That signal needed approval too. If `exec` ended its sender first, the node saw a request that had gone, which is how an interruption looks.

**The fix.** The launcher runs with `asyncpreemptoff=1`, and so sends no signal. The test then passed 780 times of 780, and no request came at all, against 165 before. It costs nothing.

**A wrong guess.** We first took the interruption for a true one, and let the test try again (`f7ba24d2`). A second reader pointed out that the test's program sends no signal, so the test was put back.
