# A feeder with a constant lag was never waited for again

**Fault.** A readout that had gone on without one of its feeders waited for it again only once its lag was under a quarter of the buffer's time. A feeder that came back from an outage with a lag of 0.7 s lost every fragment from then on, although the same lag cost nothing if it was there from the start. A masked neighbour could cause this too: its packets filled half of its ring, which counted as pressure.

**Fix.** The merger remembers how long it had waited when it gave up, and waits again for any lag a little shorter than that. That bound grows by a thirty-second of the time since, so a longer lag is tried again in case the pressure has gone. A masked lane's ring is no pressure, and masked lanes' marks pass a needed lane only after 30 s.

| Option | Why not |
|---|---|
| Wait again whenever the lane sends a mark | A lag that cannot be borne would stall the readout for over a second, again and again, with no break |
| Work out from the rings' fill whether the lag fits | It says nothing about the other readouts' spills, which are the usual limit below the peak rate |
| Never let masked marks move the head | Their queue would grow without a bound while the needed feeder is dead |

**A later case.** In seed 7001636 of the simulation, the masked neighbour was unmasked from an ID past the fill's stop. Its full ring counted as pressure again, and the lagging feeder lost the fill's last ten events. A lane that has marked the stop's boundary is now no pressure.

With all these fixes applied to its source the seed passes, but its unmask then no longer arrives at that moment. With only the last fix it still failed, because the lagging feeder's own ring was over half full, and that counts as pressure too.

**The two causes that were left.** Both were fixed later.

- A coming unmask counted as pressure as soon as the readout heard of it, so the events between the readout's head and the unmask lost the lagging feeder's fragments. A lane that is masked at the head is now no pressure. Its ring can overflow while it waits, but only with events that would have lacked the lagging board anyway. We had feared that this overflow would be dead time. It is now excused, like the overflow of a ring whose readout was away. The wait does not apply if the lagging feeder has disconnected or is about to be masked, since the unmasked board would then be lost for up to 30 s to no purpose.
- Pressure was worked out once for a whole series of steps. A lagging feeder whose own ring was half full caused pressure, had its marks taken, and was then given up under the pressure that it had caused. Pressure is now worked out before each step.

We also considered dropping the masked lane's packets up to the unmask, to keep its ring empty. A readout may drop nothing until its head has passed the time at which the dispatcher heard of the newest change, and with a lagging feeder that is nearly the whole wait.

**Cost.** Each try that fails raises residence to about half of the buffer's time.

**Tests.** `lagging_test.go` in `internal/readout/feed`.
