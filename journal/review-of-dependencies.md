# Review against etcd, Linux and the physics formats

The fault tests kill and pause processes, and the simulation covers the pure state machines. Neither shows a wrong belief
about a library, or a mistake in a shell that only a rare state reaches. So the shells were read by a model that had not
written them: against the source of etcd 3.7.4 and go-hep 0.32.1, and against Linux's semantics and the formats' layouts
as it knew them. *Reproduced* means that a test or a fill failed before the fix. The rest were found by reading alone.

## Faults found and fixed

| Belief | Fact | Fix | Evidence |
|---|---|---|---|
| An empty commit proves leadership | etcd's `IsTxnSerializable` is true of a transaction with no operations, so it is answered from the local copy. A deposed leader could go on answering reads and repeating old orders | It carries an ordinary read, which confirms the quorum | Reproduced: TestAnEmptyCommitNeedsAQuorum |
| The leader can clear the quota alarm | Each member raises it for its own file, and compaction shrinks no file. Followers would raise it again at every write | Every member defragments a file that is near the quota and half unused | Reproduced: TestEveryMemberGetsBackUnderItsQuota |
| HepMC 2 is in GeV unless it says otherwise | go-hep's zero value is MeV: momenta came out 1,000 times too small, with no error | GeV is stated before each event | Reproduced: TestHepMC2UnitsAndWeightNames |
| go-hep reads weights' names | It fails on a name with a space | Names are not passed to it | Reproduced: the same test |
| A fed run ends where the dispatcher's readout does | With ends at IDs 7 and 12, the run closed as complete with 7 events. Five had entered a readout, and got no decision | The run ends only when all present readouts have, and one that got further takes the dispatcher's term | Reproduced: TestAFedRunEndsWhereItsFurthestReadoutDoes |
| A run's start is a fixed moment | It comes through JSON, so it has no monotonic reading. A clock step past the readout buffer would make dead time, and put off stops and menu changes | `Run.StartOn` ties it to the monotonic clock, once in each process | Only the reading is tested; no clock was stepped |
| A verdict does not depend on the clock | An event over 8 MiB was rejected if stage one reached it in time, and dead time if not | It is always dead time | TestAnOversizedEventGetsOneVerdictWhetherOrNotItIsJudgedInTime |
| A slice that waits for the stores gets a twin | While the writer's queue was full it was reported as in stage one, which counts as progress for ever | It leaves that stage before the write | TestASliceThatWaitsForRoomInTheWriterIsNotSaidToBeInStageOne |
| Any readout but the last may be absent | The readouts ignore an order that leaves no majority, yet the one named stops dispatching | The ledger refuses it, by the same function | TestAnAbsenceThatLeavesTooFewReadoutsIsRefused |
| Set-up is durable | The site file was never synced, nor the names of the credentials and of folders above a node's. A power cut could leave synced data that no node could open | Package `durable` | No power was cut |
| Go raises the descriptor limit | Only to the hard limit. A dispatcher has two connections from each of 2,000 builders, and could then open no spill file | A node refuses to start below its site's need | TestTooFewDescriptorsForTheSiteAreRefused |

For the fed run, copying the furthest readout's marks to the dispatcher was considered. It needs a new message and a journal
that can replace a boundary. Handing over the term needs neither, since takeover is fenced already.

## Found and left

A fill with one readout, wiped for 2 s while the menu was switched, left 1 block of 12 open for good. The readout takes the
current menu for the whole run, and that block then has sheets under two. It needs every readout's disk to be lost.
Taking the last reported block's menu from the ledger would only narrow the window. Letting the merge accept two menus
would blunt the check behind promise 3. It is a stated limit in [the promises](../docs/promises.md).

## Read and found sound

| Subject | Why it holds |
|---|---|
| etcd errors of unknown outcome | Any error ends the spell. A late commit lands before the next fence, and is loaded, or after it, and fails |
| etcd limits, compaction, leases, membership | Sizes are configured and tested, compaction is on, no lease is used, and members never change |
| A failed `fsync` | The file is never written again. Salvage copies to a new file |
| Rename and directory sync | Segments, spill files, the journal and the plan sync the file and then the folder before anyone relies on them |
| Short writes, `O_DIRECT` | A short socket write is copied and finished. A failed spill write leaves the file. Buffers are aligned, with a fallback |
| Pages reused after a send | Nothing is sent zero-copy |
| TCP timers | Grants, slices, plans and store writes each have a deadline of their own, and dial anew rather than wait out the kernel's backoff |
| Out of descriptors | It is not taken for damage, in the spill or in a scrub |
| HepMC 3, LHE, CSV | Field places, status codes and units agree with the formats |

Small fills at 500 events/s also ended with every block closed: two of three readouts wiped; two rolled back with control
down; all killed across the beam's end; one gone for good; readouts, stores and control killed together. So did runs stopped
while a readout was down, the dispatcher included, and a later run after a crash and a wiped dispatcher, in which a new
builder joined and both old ones were retired.
