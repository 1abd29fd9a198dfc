# When the buffer's prescales begin

## The problem

Prescales began with the buffer 60% full, whatever its size. The rest was kept for the protected streams, in case stage two stayed behind. In a buffer of three days, that keeps two days of room for them. With two copies, and room to repair one rack of ten, a parked byte needed 2 × 1.21 / 0.6 = 4.04 bytes of disk.

## The rule

The room is kept to buy time, so the site now states a time, `protected_reserve`. Prescales begin when the room below 93%, where writers begin to wait, would hold the protected streams for only that long. The mark stays between 60% and 91%.

The default is two hours, which is a guess at how long someone on call needs to get stage two going again. Every test site's buffer holds far less than that, so it keeps its mark of 60%.

A fixed share in the site file would have been simpler. But the right share changes with the menu, the rate and the number of working disks, and the time does not.

## What the dispatcher had to learn

My first plan was to use the figures that the dispatcher already had. Two of them turned out to be unfit, and both erred on the unsafe side.

- **The protected streams' share** was learned only from prescaled slices. Before any prescale it was a guess of 15%, where the reference menu has 50%. The reserve would have been under a third of the stated time. Builders now report, for each slice, the parked bytes that no prescale could have dropped.
- **The buffer's size** came from `buffer_bytes` in the site file. A disk can make it far smaller. Builders now report the size that [the stores tell them](placing-by-room.md).

The inflow is averaged over a minute of beam, and the average stands still during a pause. Otherwise the mark would jump to 91% whenever the beam stopped.

## The other marks

The fills at which the level returns to 0, to which it steers, and at which parking stragglers ends keep their places in proportion between the mark and 93%. Parking unjudged does not. It takes 30 times the room, and in proportion it would have gone on until 0.6 points below the mark, so that the ordinary backlog would then have brought prescales at once. It stops ten points below the mark, as before.

## Measured

`bench/disks/room.py` fills ten stores of 2 GiB in ten racks, with stage two held. The buffer holds about 100 s of beam, so the reserve is scaled from two hours in three days to 3 s.

Prescales began with the buffer 91.5% full by the status, and a parked byte needed 2.65 bytes of disk. The disks were from 65.4% to 67.1% full. One rack was then destroyed, and was repaired under beam in the room that was left. The run passed its audit.

The arithmetic gives 2 × (1 + 1/9 + 0.1) / 0.91 = 2.66. These figures leave out the 256 MiB that every store keeps free. That is an eighth of these small disks, which makes the figure 3.03, and a hundred-thousandth of a real one.
