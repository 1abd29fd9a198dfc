# The nodes' size, and their comments

## Size

The aim was to bring the nodes from 31,366 lines to under 28,000, by removing cases. It was missed: they have grown by a quarter.

These are lines of Go without tests or test rigs. The groups are `readout` and `dispatch`; `farm` and `selection/judge`; `store` and `storeclient`; and `control`, `monitor` and `mirror`.

| | `6bf5b62` | `5836135` |
|---|---|---|
| Readout and dispatch | 8,287 | 11,513 |
| Farm, with the judge | 5,100 | 6,197 |
| Store, with its client | 4,530 | 4,382 |
| Control and monitoring | 13,449 | 17,190 |
| Total | 31,366 | 39,282 |
| Of those, code | 25,424 | 31,495 |
| Of those, comments | 2,919 | 4,033 |

The next table sums each commit's net change in those folders. The kinds are model-labelled from the commits' subjects, and a commit that did two things counts as one.

| Kind of commit | Lines |
|---|---|
| New features: the account of losses, runs as labels, judging costs and profiles, each resource's load | +2,078 |
| New designs, net of what they replaced: one scheduling model, dispatch on farm nodes, hedged leases, a store's shared budget | +2,155 |
| Fixes of a loss or a wrong answer, such as bad packets, late orders and stops | +2,441 |
| Speed | +383 |
| Moves between packages | +344 |
| Tidying and rewording | +3 |
| 77 commits of under 25 lines each | +512 |

Without the new features the total is 37,204. The new designs were expected to be shorter than the rules that they replaced, and were not.

### What was searched for

| Search | Found |
|---|---|
| `deadcode`, unused exports, and fields that nobody reads or sets | Two functions to delete. The other hits serve the simulation or other packages' tests, or are JSON fields |
| Copied text, 88 pairs | Nearly all are lists of imports or constants. The HTTP servers' set-up was written twice, and is now `link.ServeHTTP` |
| Reading the code for logic that is written twice | Wake-up channels, counted byte strings, a set's intersection, and several small helpers in control and the monitor |

Gathering the helpers of control and the monitor removed 107 lines, and writing comments out in full added about as many.

Four places still notice that their own process was paused: the feed's clock, the follower, the succession's lag and `pace.SuspendedSince`. They were left apart, because each acts on another time scale and does something else about it.

So tidying cannot reach the aim. The growth is features, designs and fixes in about equal parts, and 28,000 lines would need some of them to go.

## Comments

At `6bf5b62`, a reader new to the code could restate six of fifteen comments drawn at random. About 1,500 comments in the whole project have since been reworded, package by package. These faults were the commonest:

| Fault | Before | After |
|---|---|---|
| The noun is left out | spent means that no step can | spent means that no step can carry the beam |
| A list or a result is said to "be" its contents | Streams is those that it is saved to | Streams holds the streams to which the event is saved |
| "Takes" stands for "records", and "word" for "message" | heard notes a builder's word | heard records that a builder has spoken |
| "So many" stands for a parameter | admit waits until the budget allows so many bytes | admit waits until the budget allows the given number of bytes |
| An idiom stands for the field's term | written round the page cache | written without the page cache |

Two draws were made from the nodes' 2,679 comments of eight words or more, after the first pass. In the first, 49 of 60 could be restated. After the kinds of fault in that draw were searched for and mended, 42 of 50 could be in the second.
Both scores are model-labelled by the comments' editor, so they are not the independent reading that the aim of nine in ten asks for, and they fall short of it.
Package `dispatch` itself, `farm/builder` and `farm/fetch` have not had the pass.

## Shortening the manual

The manual had 81,800 words by `wc -w`, and the aim was 45,000. A trial by an adopter found short recipes buried in recovery cases, and two different lists of known issues.

Each page was rewritten around three questions: what does a user type, what limit must they know, and what only explains the mechanism? The recipe went first, and the limits stayed. Limits and procedures that take several faults went to [one appendix](../docs/multiple-faults.md). Mechanisms went to the entries of this journal, and whatever `--help` says was cut. The simulation's details and two tables of packages went to READMEs beside their code.

That left about 60,000 words, so the aim was missed. The guess that most of the length was repetition was wrong: nearly every sentence stated a distinct fact. What is left is mostly for look-up. The formats have 8,200 words, the alarms 6,000, the promises with their appendix 4,800, and the pages on speed, overload and testing 6,400. Reaching 45,000 would have meant dropping limits, keys or alarms.

Two further cuts were rejected. A table of alarms would have saved only the labels, and lost the anchors that other pages link to. A shorter glossary was tried and taken back, because the code's comments use the words that it had dropped; those now have a section of their own.

The changelog went from 17,100 words to 6,400. It keeps every version's steps to upgrade, and its lists of fixes are in the history.
