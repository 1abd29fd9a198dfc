# A backlog did not clear on crowded cores (Z8)

**Found by** [the fixer of the blame](the-blame-jumped-between-roles.md), in `TestTheCrewSeesEachFault/short_farm` beside 60 busy loops on three cores.

**Repeated** in two runs of two, with 20 loops on one core. Two minutes after the fault had ended, the spills were still full.

**Cause.** The site had less processor time than its beam needs. We ran the test's scenario by itself, read the kernel's account of each thread, and ended the loops after about 85 s.

| | Beside the loops | Without them, once the backlog had gone |
|---|---|---|
| Cores for all but stage two's workers | 0.45 | 0.78 |
| Cores for stage two's workers, which give way to other work | 0.014 | 0.044 |
| Segments that wait | About two more each second | One or two |

The backlog grew as fast when the scenario's fault was left out. With the loops gone, shedding ended within 10 s, and 165 segments cleared in 45 s under beam. The alarms had named the farm throughout the test's first run.

**Wrong guess.** We suspected that starved workers lose their leases, and begin again. A lease lasts while its worker gets any processor time within 4 s, and that limit doubles with each stall. No status in either measured run showed a stalled lease, and blocks went on being completed.

**Verdict.** It is no bug of Kestrel's, so nothing was changed, and it has left the known issues. The test says that it needs an idle machine.
