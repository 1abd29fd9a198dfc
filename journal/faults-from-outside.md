# Applying faults from outside, on one machine or a thousand

## The problem

A fill has to hit its nodes on time while control is down, since killing all of control is one of the steps. It has to give the
same schedule on one machine and on a site where machines vanish. And it must leave nothing behind when it is itself killed,
although it stops processes and adds firewall rules.

## Who decides what is hit

| Option | Why not, or why |
|---|---|
| The lead sends each fault to the machine concerned | Needs a channel that outlives control, and that channel is a remote kill switch on every machine |
| Nodes inject their own faults | A process that knows it is about to die is not the fault that we want to survive |
| **Every machine draws the whole plan from the seed, and applies its share by the clock** | Needs only the run's start time and agreeing clocks |

These were weighed on paper, and only the last was built. Its price is that "running nodes" means running according to the plan: a
draw cannot know of a machine that was really lost. The control leader is the one target that cannot be drawn ahead, so each control
machine asks who leads half a second before the step, while the answer is still the same for all.

A local fill is this code with one machine, so every local run tests most of it. With 31 machines played by as many commands on one
host, the lead, a store and a farm machine were killed for good under beam. The machine of the first store took
over, recorded the readout and the store absent, and all 28 survivors exited with its verdict.

The first version let each machine leave as soon as it heard the verdict. The control machines sometimes heard first and took
the notes with them, and the rest waited until they gave up. Control's machines now stay for three polling periods more.

## Leaving nothing behind

A parent-death signal ends each node when the fill dies, but does nothing about firewall rules or the temporary folder. So a janitor
process in a session of its own is told of each thing through a pipe, and cleans up when the pipe closes. It does so after every
fill, so the path taken after SIGKILL is the ordinary one and cannot rot.

## Faults without privilege

- A full disk is a file size limit of zero, set on the running process. It would silence the log too, so a node's output goes through a pipe.
- A rollback needs the disk as it was, without holding the node up. Segments and spill files are append-only, so a hard link and a
  length preserve each at no cost. Other files are copied around their holes, which are most of etcd's preallocated log.
- A cut has no unprivileged form that is silent: a proxy would answer for the dead node. It is refused by name instead.

## Knowing when to give up

A fixed time limit is wrong for a drain that may rightly take hours. "Any counter moved" is wrong too: a task that fails and is
leased again moves counters for ever. Progress is therefore only what can improve finitely often: blocks reported or closed, a change
in the backlog of claimed segments, and a new low in repairs owed. When a bug gave one block two menus and made stage
two retry without end, the fill ended 30 s later and named the open blocks.
