# How much of a fill was recorded

**The problem.** A readout was paused and then masked, as the alarm advised. The mask cost the run 37% of its physics, and the page said "100% in this run: 0 dead, 0 incomplete".
After `run next` it forgot even the losses that it had counted. Crews are judged by the share of each fill that they record, and nothing showed that.

**What counts as recorded.** An event is recorded if it was judged with the whole detector.

| Option for masked events | Why not |
|---|---|
| Count them as live, as before | It hid the loss above |
| Weigh them by the share of boards that is masked | With about a third of the boards masked, 63,263 events saved 1 where about 330 were due. The weight would be badly wrong |
| Estimate the lost physics from the lines' usual rates | It could never become exact, and a new line has no usual rate |
| Count them all, as a cause of their own (chosen) | A fill with one board masked throughout shows 0% recorded and 100% masked. That is blunt, but true and easy to explain |

The live time of the moment still ignores masks, or its alert would page for as long as one board is out. Prescaled and unexamined events are listed by stream and do not lower the share,
since the protected streams lose nothing by them.

**Where the counts come from.** The ledger already kept each closed block's counts by setting, so masked events are a sum over the recorded decisions, and events that a mask reached back to are included.
For open blocks, each builder's result says whether it was masked, and the dispatcher reports each ID once. In a trial with 26,905 masked events, that estimate equalled the final count.
The causes now settle apart. Before, one cause that never ended, as a mask need not, would have kept the ledger from ever correcting the others.

**The estimate for a dead readout.** It was dropped when the dispatcher stopped waiting for the readout, on the guess that the true count had then arrived. That guess was wrong: the events
in the other readouts' spills go on waiting, so 7,500 events left the total. The estimate is now a floor under the total, is stored for the next leader, and is lifted only once the readouts hold no backlog.
With a readout dead for 32 s and the leader killed meanwhile, it reached 25,677, and the exact count was 25,114.

**Losses while control is away.** A heartbeat carried its reports of losses once, and a failed heartbeat took them with it. Numbering the reports would have made each leader store a number for each of thousands of nodes.
Instead, a node whose last heartbeat failed keeps its reports back until one succeeds. That misses at most the first heartbeat's, and the ledger corrects those.

**Loads.** The dispatcher knew a load above 100% and cut it off. A farm that was 46% busy and was then let run a tenth of the time now shows 427% after 4 s, and 644% after 18 s.
The second figure is above the 460% that the arithmetic gives, and the cause was not found. The key `load` still runs from 0 to 1, and the excess is in `overload`.
The buffer's load was first rescaled in the dispatcher, so that 100% is where prescales begin. The page then showed 26% of headroom a quarter of a second before them, because loads are medians over 4 s.
So the monitor takes the buffer's present level from the ledger.

## The rules of the estimate

This detail comes from [the manual](../docs/control-room.md), which keeps what a user must know.

Masked events are still judged and saved, but lines that need the masked boards miss them. Kestrel cannot know how much physics that costs, so it counts
them all. A fill that has a board masked throughout is therefore 0% recorded and 100% masked. Prescaled and unexamined events cost only some streams,
so they are listed by stream and do not lower the share. While one of a stream's lines is off, all that stream's unexamined events are counted in
`unexamined_lines_off`. The exception is a line that looks at only a sample of events. While prescales act early, what it misses is counted in `unexamined`.

A row is **exact** once the fill has ended and all its blocks have closed. Every figure is then counted from the recorded decisions.
Until then it is **estimated**, because the open blocks are counted from the nodes' reports:

- Dead time can lag, and the drops of a slice that is built twice count twice.
- A change of control's leader can miss about a second of reports. Nodes keep their further reports until control is back.
- A silent readout's loss cannot be counted until its events are built. Meanwhile it is worked out from the beam's rate and the size of the ring, and is
  shown as "not yet counted". The true count replaces it, and is smaller if a feeder sends the events again.
- If the fill ended before its feeders had reached the stop, nobody knows how many collisions came in between. They are worked out from the fill's mean rate,
  and shown in the same way. The row stays estimated unless the feeders come back and fill that time in the tail. Such a tail counts in the row, with its losses.

A fill that `f2fe9f4` or an earlier version took has no count of masked events. They are worked out from the IDs that its masks covered.
