# A restart of control misled the alarms of contents (open)

**Found by** the tester of the last fixes of those alarms. Each case showed twice of twice.

| Case | Before [the backlogs' counts were handed on](a-backlogs-usual-counts-were-not-handed-on.md) |
|---|---|
| A gain halves while control is away, and `run next` follows as soon as it is back. No `board_changed` comes | It came |
| The same within 30 s of `stage2 move`, with no `run next` | It came |
| Control restarts just after `acknowledge --usual`, and a held backlog raises the alarms again | The same |

**Cause.** By reading, a backlog's usual counts are stored only every 30 s, and a new run can take counts that a backlog has just learnt.

**Still open.** The change stays, since the bugs that it cured needed no fault.
