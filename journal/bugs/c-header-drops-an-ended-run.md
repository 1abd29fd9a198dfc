# The C header gave up the ring of a run that had ended

**Found by** the tester of the feeders. A readout that was down for 13 s cost 2,210 events (`c_header_drops_an_ended_run.py`).

**Cause.** The header could not tell a run that has ended from one that is over.

**Fix.** It keeps the status, and waits until the run is over, as the Go package does.

**Tests.** The check `patience` in `feeder/testdata/header.c`. It used to expect giving up at status 1, and now expects waiting at 1 and giving up at 2.

**Cost.** None.
