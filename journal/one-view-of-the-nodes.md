# One view of whether a node can work

## The problem

`node retire` took the last farm node that worked, because the other one, which was cut off from the stores, still sent heartbeats. About 7,400 events were dead time. `node drain` refused the same node. Reading found the same fault in six more forms, since each guard counted nodes in its own way:

| Guard | What it counted on |
|---|---|
| `node retire` and `node absent` | Any node heard in the last 5 s, ready or not |
| `ok-to-stop` and `drain` | A fresh heartbeat that said "ready", even from a node that reached one rack or lacked the menu |
| `run start` | A farm node or store heard in the last 5 s, and stores that nobody had asked since the last fill |
| The recall of drained farm nodes | Any node heard in the last 5 s |
| A spare's claim | Any process with the readout's name |
| The monitor | Its own three limits on silence |

## The design

Package `health` has one function, `View.Works`. It returns the set of reasons not to count on a node, from which follows yes, no or unknown. A guard counts only on a yes. The ledger recalls drained nodes only if every other is a no, so one slow write recalls nobody.

The verdict is a set, and not one reason, because callers excuse some reasons and must still see the others. `run start --partial` excuses a cut, and a start excuses the old menu, since it asks the farm about its own.

`node retire` and `node absent` now ask the part of `ok-to-stop` that says whether the beam could be taken at all, after the same roll call. They do not ask about load, since an operator may have to remove a node from a short farm.

Two facts were missing from the evidence:

- **Builders asked the stores only under beam.** They now ask their group of stores with each heartbeat between fills.
- **A dispatcher with no builders said nothing,** which looked like no dispatcher. It now says so. After 5 s of that word, silent farm nodes are known to be dead. They can be drained without `--force`, and no longer count as possible writers to a dead store, which kept that store from being written off.

## What each change gains

Each case ran on real processes, with two farm nodes, three racks and 1,000 events a second.

| Case | Before | After |
|---|---|---|
| One farm node is cut off from the stores, and the other is retired | About 7,400 events of dead time | Refused, with none |
| One is killed, and the other is retired at once | Accepted | Refused |
| One is drained, and the other is then cut off from the stores for 12 s | 7,418 events of dead time | None |
| The farm is cut off from two racks between fills | The fill starts | Refused, and started 0.7 s after the cut healed |
| The whole farm has been dead for 12 s, and is drained | Refused | Accepted in 0.8 s |
| The whole farm is cut off from control alone | Not run | `ok-to-stop` and `node retire` refuse |

## Options that were dropped

- **One roster object for control, the ledger and the monitor.** The ledger runs in the simulation with no locks, and the monitor reads heartbeats in batches so that it never holds up a call. So each keeps its own table of `health.Pulse`, and none has its own rule.
- **Moving all of the ledger's predicates on stores into the view.** Most of them say whether a *copy* counts: whether the store has listed it since its restart, or has finished a round. Their evidence is the store's own calls, and they guard deletions. Only those on heartbeats moved.
- **Holding `node retire` in control until the unknown is settled.** That was built first. It outlasted the client's try, so a plain refusal ended with "the outcome is unknown". Control now answers "not ready", which clients repeat.
- **Refusing a spare for any difference in its site file.** Under beam, one with the right boards saves events whatever else its file says. We had believed that an earlier refusal was undone because the cabling's hash covered `board_program`. It does not. Switching off the synthetic detector changes the default cabling, so that test's spare really had other boards. The test now states the cabling.

## Cost

- `node retire` and `node absent` take about 0.4 s. If the answer depends on a node that has just died, they take 5 s.
- A start waits for one more heartbeat of every node, which is up to 1.25 s on a small site if one has just died.
- Between fills, each farm node sends about a dozen small requests to stores with each heartbeat.

## What it cannot know

A store counts as cut off only once it has left a request unanswered for 3 s. With 24 stores or more, each farm node asks only its own group between fills, so a cut between fills is found only for the nodes that can tell from that.
