# The decisions say where a mask or menu began

## The problem

A run's `began_id` came from the dispatcher's report. Results then corrected it, forwards in one place and backwards in another, with a third rule for
results that a later mask might have covered. It was still wrong in three ways:

- After a late order and a restart of all readouts, masked and unmasked events alternated, and one ID could not describe that. The simulation compared the record exactly only if the fill had one dispatcher and no fault on a readout or farm node.
- The reply and the history left out the waiting events that a mask covered. When a readout was masked after a pause of 30 s, those were 30,979 events.
- The simulation of the feed showed that an unmask which was held up could begin among packets that the feed had dropped as masked. Those events became `incomplete`.

## The rule

The schedule is an order. When a block closes, the ledger stores the IDs whose mask differs from that order (`ledger/timeline/decidedmasks.go`). `began_id`, `mask_exceptions` and the
history are computed from those IDs alone. A block that closes again replaces its part. A block without a difference costs no write. Late menus are found from closed blocks too.

The simulation now compares the record with every decision, whatever the faults were.

The price is that `began_id` appears only when the blocks close, which is hours later if stage two is behind. So the reply to `board mask` gives the first ID that the mask may cover.

## Options

| Option | Outcome |
|---|---|
| Store the mask of every ID range | Not built. It rewrites the fill's record for every block of a masked fill |
| Store only the differences from the order | Chosen. It replaced `earlymask.go`, `coveredmask.go` and the corrections in `lateorders.go` |
| Compute `began_id` over the whole fill | Not built. A drained run's list would change when the next run's blocks close. Each run uses its own decisions |
| Begin masks at block boundaries | Not built. It would delete the estimate of the rate, but a mask that stops a loss would come up to a block later |
| Also delete the readouts' memory of late changes (`follower/told.go`) | Rejected, see below |

With the record independent of the dispatchers, `told.go` is no longer needed for a true answer. But it is what keeps a successor from applying a late change to the gaps between events that were
built without it. Three planted bugs switch off parts of it: "a successor forgets where a late menu began", "a late mask is forgotten in a power cut" and "a late menu returns after a power cut".
With the new record, the simulation still catches all three. So `told.go` stays, and dispatchers' reports still postpone a change in the *orders*, where users do not see it.

## The late unmask

The feed now asks the follower before it drops packets, and the follower remembers how far. The dispatcher gives out no ID under a due unmask until that readout has answered under the new orders, and then
begins the unmask after the dropped packets (`host/unmask.go`). An unmask that arrives in time waits for nothing.

I had assumed that only an unmask could meet dropped packets. Seed 9003242 showed that a late *mask* can too: a readout that lagged dropped packets from the ordered ID on, though the dispatcher had already given
those events out unmasked. The feed now drops nothing until its marks are past the moment at which the dispatcher was seen to have the mask.

A readout that is silent or has restarted cannot say what it dropped. To wait for it would stop the beam, and to save each drop would put a disk in the path of every event. That case was at first left as a stated limit.

The dispatcher can bound it by itself, though. A feed drops nothing once the dispatcher's calls have stopped, so it cannot have dropped anything from more than about half a second after its last answer. An unmask that the readout had not confirmed
now begins after that time. An unmask that arrives on time is further ahead than that, and does not move. The loss needs waiting events too, and over 200 simulated schedules with a restart or a pause did not meet it.
`TestALateUnmaskBeginsAfterAllThatARestartedReadoutMayHaveDropped` shows it on the dispatcher alone. What remains is a dispatcher that is replaced at the same moment. To cover that, readouts could save that they are dropping. That was not built, since an old disk would then postpone an unmask that began long ago.
