# A feeder with a constant lag was never waited for again

**Fault.** A readout that had gone on without one of its feeders waited for it again only once its lag was under a quarter of the buffer's time. A feeder that came back from an outage with a lag of 0.7 s lost every fragment from then on, although the same lag cost nothing if it was there from the start. A masked neighbour could cause this too: its packets filled half of its ring, which counted as pressure.

**Fix.** The merger remembers how long it had waited when it gave up, and waits again for any lag a little shorter than that. That bound grows by a thirty-second of the time since, so a longer lag is tried again in case the pressure has gone. A masked lane's ring is no pressure, and masked lanes' marks pass a needed lane only after 30 s.

| Option | Why not |
|---|---|
| Wait again whenever the lane sends a mark | A lag that cannot be borne would stall the readout for over a second, again and again, with no break |
| Work out from the rings' fill whether the lag fits | It says nothing about the other readouts' spills, which are the usual limit below the peak rate |
| Never let masked marks move the head | Their queue would grow without a bound while the needed feeder is dead |

**A later case.** In seed 7001636 of the simulation, the masked neighbour was unmasked from an ID past the fill's stop. Its full ring counted as pressure again, and the lagging feeder lost the fill's last ten events. A lane that has marked the stop's boundary is now no pressure. Without a stop, a coming unmask still counts at once. Waiting until it begins would let the neighbour's ring overflow just then, which could be dead time.

With all these fixes applied to its source the seed passes, but its unmask then no longer arrives at that moment. With only the last fix it still failed, because the lagging feeder's own ring was over half full, and that counts as pressure too. That cause is not fixed.

**Cost.** Each try that fails raises residence to about half of the buffer's time.

**Tests.** `lagging_test.go` in `internal/readout/feed`.
