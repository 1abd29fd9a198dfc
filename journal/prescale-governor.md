# Choosing the prescale level

This is step 3 of the ladder. It has since moved from control to the dispatcher, with the same band ([the-ladder.md](the-ladder.md)).

## The problem

Prescales may rise only when the buffer is over 60% full and still filling, and no further than needed. But "needed"
depends on how long stage two will stay behind, which nobody knows. In the full-buffer scenario stage two is held for 60 s
while the buffer gains about 2.5% a second, a fifth of it protected. It passes 60% at 24 s, and the protected streams alone
then need 18 more points. Writers stop at 94%, and a new level takes up to two blocks to act.

The systems that we studied give no model here: under overload CMS takes dead time, DUNE inhibits the trigger, and ALICE and CBM drop whole time frames.

## Options

Two were set aside on paper. Aiming at a time to full lets the fill creep up to the limit and leaves the protected streams
nothing. Computing the level from each stream's rate needs those rates in bytes, which the ledger learns only after stage two, the very thing that is behind.

The governor instead makes the level proportional to the fill over a band above 60%, looking ahead by the delay. It stops
rising at the first level that lets stage two keep up, with no model of what a level saves.

The band and the look-ahead were chosen on a model (`overload` in `internal/ledger/governor_test.go` at `6fac9ee`) that drove the real
ledger with the reference menu's twelve levels and a delay of two blocks. *Held* is the scenario above, followed by a drain.
*Behind* is ten minutes in which stage two keeps up only if 45% of the low-priority stream is dropped.

| Band | Look-ahead | Held: peak fill | Held: dropped | Behind: dropped | Behind: changes of level |
|---|---|---|---|---|---|
| 5 points | yes | 82.3% | 46.0% | 40.1% | 543 |
| 10 | yes | 82.3% | 45.8% | 40.2% | 298 |
| 10 | no | 83.5% | 45.4% | 40.1% | 169 |
| 15 | yes | 82.5% | 45.5% | 40.1% | 169 |
| 15 | no | 84.6% | 44.9% | 40.2% | 94 |
| **20** | **yes** | **83.5%** | **45.1%** | **40.2%** | **112** |
| 30 | yes | 86.6% | 43.9% | 40.0% | 52 |

The first guess was 10 points, for fear of overflow. That was wrong: the first few levels already remove most of the
stream, so a narrow band buys almost no room and swings between levels. Twenty points cost one point of peak fill and change
level about a third as often. What is dropped hardly depends on the band, since the overload sets it. (It is under 45% because the buffer absorbs the start.)

The level still swings when the overload lies between two levels: 112 changes in ten minutes in this model, whose buffer
fills in 40 s. Each block records its own level, so the swings cost nothing in exactness.

One real run of the full-buffer scenario agreed with the model: the level first rose at 60.2% full, reached the top at
76.9%, and was back at 0 by 55.3%. The fullest the buffer got was 82.6%, with no dead time and 9,392 events dropped.
