# Lines as formulas

**Problem.** A requirement could only count one algorithm's candidates against numbers. A veto, HT, a mass or isolation needed Go and a new binary on every node.

**Choice.** expr-lang parses; `selection/formula` turns its tree into closures over the algorithms' tables. Only this was built. The alternatives were weighed on paper:

- *The library's evaluator.* It boxes numbers, shares nothing between programs, and its arithmetic is not ours to freeze for replay.
- *The library's type check.* It checks against Go types, and the columns of `pairs(a, b)` and `filter` depend on their arguments. A table of signatures over three kinds does it during translation, which has to resolve the columns anyway.
- *Running algorithms lazily inside `and` and `or`.* Which algorithms ran, and so which lines fail, would depend on values. A requirement runs all that it names; the list of requirements gives the cheap-first order.

**Sharing and the step limit.** A part that is about the event is keyed by its text and worked out once. If the first line to ask paid its steps, an early prescale on one line could make another run out. So a remembered result charges its steps again. The first draft did so inside cuts too, where `pt > 0.1 * sum(tracks, pt)` would have been charged as quadratic.

**Old menus** keep their form, since their versions hash its wording. A requirement becomes a formula only if one of its cuts is more than a comparison with a number.

**Rejection.** Lines are grouped by the algorithms of their first requirement. Each formula is tried once on empty tables; if it fails there, an event with no candidates skips its whole group.

That was not enough: most events have a soft cluster or track. Stage one for the 1,000 lines of `examples/large-menu`, on a busy machine, where the reference menu took 12 to 14 µs:

| Step | µs for each event |
|---|---|
| A gate for each formula: its first cut alone, shared by many lines | 39 |
| Cuts on one candidate shared too, for fewer cache misses | 27 |
| The gate is the whole definition that a list is made from | 16 |

In two fills side by side at 15,000 events/s, the whole job's steady CPU was 73 s against the reference menu's 63 s.

**What is left.** Each judging process reads a menu when it first meets it: 80 ms for 1,000 lines. All do so at once at a switch. With 4,001 lines on an oversubscribed machine that fill reached a residence of 1.7 s, spilled and shed. The cure is to have the children read it, a few at a time, before the node tells control that it can run it.

Making the reading itself cheap does not cure it. For 4,001 lines (1 MB) it took 165 ms, and 25 ms more to bind: YAML 37%, lines and formulas 42%, the version's hash 19%.
A quicker hash and checking each algorithm once made that 130 ms. Remembering bound formulas by address was slower. With all nodes on two cores, such a fill still parks events unjudged, at its start as well as at a switch.
