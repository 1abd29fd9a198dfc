# Saving 1 in 10,000 from a library of 4,104

**Problem.** The menu must pass and save a scenario's shares on any seed, with no verdict drawn or hinted. Events come from a small weighted
library, so one collision stands for many. A quiet one is 1 in 1,300 of all events, and a background one up to 1 in 15,000. One of them saved by
accident would raise the saved share by between a third and a factor of eight.

| Option | Cost | Verdict |
|---|---|---|
| Judge the whole library at start, and set weights from the outcomes | Every readout simulates all 480 boards (2.4 s of CPU, against 0.4 s for its own 60) and judges them (about 1 s more) | Not built: it is repeated by 480 one-core machines, and the shares would hold even if reconstruction were broken |
| Natural spectra, cut by the menu | A library of 4,104 has no entry at 1 in 10,000 | Not built |
| Processes with gaps around the cuts, and measurement errors with no tails | Weights are arithmetic on the scenario | Kept |

**Evidence.** 281 libraries, on 200 seeds and nine detectors from 12 boards and 2 KB to 4,096 boards or 1 MB, were judged under all the menu variants. Of
1,153,224 collisions, none was saved that should not have been, five signals were lost and one background failed stage one.

**The price** is realism. Efficiencies are near 100% and no generated event lies near a threshold, so the mix tests the data path and not a trigger's
turn-on. Real dimuons from CMS do cross the thresholds: 766 of 1,035 J/ψ candidates are saved.

**Same bits everywhere.** Decisions would also drift if processors rounded differently, as CMS found between GPU and CPU
(https://github.com/cms-sw/cmssw/issues/35376). Package `exact` replaces the `math` functions, and every product is rounded before a sum. Reading the source is not
enough to be sure of that: the assembly showed the compiler rewriting a doubling as a sum and fusing it, inside an explicit conversion. It was harmless, and was
removed so that this check can demand zero:

```
GOARCH=arm64 go build -gcflags=-S ./detector ./internal/{exact,reco,collision} 2>&1 | grep -cE 'FN?M(ADD|SUB)'
GOARCH=arm64 go test -exec qemu-aarch64 ./internal/selection/reco -run SameBits
```

The second compares digests of a whole library, and of every table made from it, with those from amd64.
