# A restart of control misled the alarms of contents

**Found by** the tester of the last fixes of those alarms. Each case showed twice of twice.

| Case | Before [the backlogs' counts were handed on](a-backlogs-usual-counts-were-not-handed-on.md) | Now |
|---|---|---|
| Control restarts just after `acknowledge --usual`, and a held backlog raises the alarms again | The same | Fixed |
| A gain halves while control is away, and `run next` follows as soon as it is back. No `board_changed` comes | It came | **Open** |
| The same within 30 s of `stage2 move`, with no `run next` | It came | **Open** |

**Cause.** Usual counts were stored only every 30 s, so a new leader could have outdated ones, or none. That is not the whole cause of the open cases.

**Fix.** A change that is taken as usual is stored at once, and a histogram's first usual counts within 4 s. The first case then passed twice of twice.

**What failed.** The same fix cured the third case in the monitor's rig, but both open cases still failed twice of twice on real processes. They are not traced, and no Go test shows them. The handing on stays, since the bugs that it cured needed no fault.

**Tests.** `TestAChangeThatWasCalledUsualStaysSoInABacklogUnderANewLeader` and `TestANewLeaderKnowsWhatWasUsualSoonAfterAMove`.

**Cost.** The record is stored every 4 s while histograms get their first counts.
