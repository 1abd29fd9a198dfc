# A handover on many machines

## The problem

[A change of dispatcher](the-handover.md) costs little on one machine, but took residence past a second in [the brief's test](the-briefs-test.md). Traces of three fills on 250 virtual machines showed why.

**It is a double fault.** On this layout the scenario's seed pauses the dispatcher at 40 s, and the step at 41 s then kills its successor. So the third in line takes over, which is a readout.

| Step | What the traces showed |
|---|---|
| From the last slice to the successor's first | About 250 ms after a hang, of which 150 are the sentinels' silence and 52 the roll call |
| Dating the backlog | Slices that were 270 ms old were given out as 800 ms old, and at 200,000 events/s as 2,100. One straggler dated them all |
| A readout's summons | It dialled the builders 16 at a time. About 25 of its first slices were dropped at once, presumably as copies of work that was handed over after the roll call |
| Catching up | The successor inherited a limit for one machine, and gave out nothing for 450 ms. That was the planner's fault, and is mended there |

The model showed one more fault, on a network that holds up 5% of the messages. The second host took over from a hung dispatcher, and asked all 480 readouts. One had got the last call 100 ms late, so the host yielded, and would not trust the sentinels again for 5 s. A readout then took over, and the host took the duty back. This may be why [readouts took the duty](twice-the-rate.md#what-is-left) on earlier machines.

## What was built

1. A successor dates its backlog by the slices that the builders hand over.
2. Their results also show that a stalled slice has been overtaken, so it gets its hedge without waiting for the successor's own.
3. A successor yields only to a call from after it took over.
4. Builders stand by for the first three nodes in line, and so for a readout too.
5. A node does not summon the builders while one that is earlier in line has only just taken over.

## What they gain

These are the model's figures for a hung dispatcher on that network, at 130,000 events/s, over 24 seeds.

| Switched on | Takeovers | Worst residence: mean; highest, ms |
|---|---|---|
| Nothing | 28 | 890; 1,429 |
| All but the third, with the stricter dating below | 29 | 864; 1,518 |
| The first four | 24 | 817; 911 |
| The third and fifth, with the stricter dating | 24 | 830; 1,113 |
| All, with the stricter dating | 24 | 795; 894 |

So the third is most of the gain. With the successor killed 1.3 s later, the mean was 888 ms before and 848 after, which is within the noise. The model's summonses by dialling take only 2 ms each, so it cannot show what the fourth gains.

On the next 250 machines, with these changes and the planner's, a successor gave out its first slices at an age of about 330 ms. In a fill at 60,000 events/s it had caught up 0.7 s later. The readout that followed it dropped one of its first 25 results.

With 24 readouts on one machine, through the same double fault, the worst residence did not change: 284, 210 and 218 ms before, and 291, 208 and 203 after. The events that were given out again fell from 855, 420 and 150 to 179, 206 and 0.

## What was not kept

- **A stricter dating of the dispatcher's last call.** An answer that is held up makes that call seem later, so we first blamed this for the readouts' takeovers. It did not cure them, it gains about 20 ms, and it makes a needless takeover likelier. It is in `57ac746d`, and `b2b9ab89` takes it out.
- **A shorter silence.** Hosts starve these machines for 150 ms quite often, and each needless change costs a handover. It was not tried.
- **A quicker pace of catching up.** The oldest events go first, so the pace hardly changes the worst residence. It was not tried.
