# Lines as formulas

**Problem.** A requirement could only count one algorithm's candidates against numbers. A veto, HT, a mass or isolation needed Go and a new binary on every node.

**Choice.** expr-lang parses; `selection/formula` turns its tree into closures over the algorithms' tables. Only this was built. The alternatives were weighed on paper:

- *The library's evaluator.* It boxes numbers, shares nothing between programs, and its arithmetic is not ours to freeze for replay.
- *The library's type check.* It checks against Go types, and the columns of `pairs(a, b)` and `filter` depend on their arguments. A table of signatures over three kinds does it during translation, which has to resolve the columns anyway.
- *Running algorithms lazily inside `and` and `or`.* Which algorithms ran, and so which lines fail, would depend on values. A requirement runs all that it names; the list of requirements gives the cheap-first order.

**Sharing and the step limit.** A part that is about the event is keyed by its text and worked out once. If the first line to ask paid its steps, an early prescale on one line could make another run out. So a remembered result charges its steps again. The first draft did so inside cuts too, where `pt > 0.1 * sum(tracks, pt)` would have been charged as quadratic.

**Old menus** keep their form, since their versions hash its wording. A requirement becomes a formula only if one of its cuts is more than a comparison with a number.

**Rejection.** Lines are grouped by the algorithms of their first requirement. Each formula is tried once on empty tables; if it fails there, an event with no candidates skips its whole group.
