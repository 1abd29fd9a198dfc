// Command ht is Kestrel with one more algorithm, which ht.yaml uses in a line.
package main

import (
	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/trigger"
)

func main() { cli.Main() }

func init() {
	trigger.Register(trigger.Spec{
		Name:        "ht",
		Version:     1,
		Stage:       1,
		Doc:         "One row: the summed et of the clusters above ht_min_et, and their number (GeV).",
		Columns:     []string{"ht", "clusters"},
		Needs:       []string{"clusters"},
		Calibration: map[string]float64{"ht_min_et": 5},
		Ranges:      map[string]trigger.Range{"ht_min_et": {Min: 0, Max: 1000}},
		New:         newHT,
	})
}

func newHT(setup trigger.Setup) trigger.Algorithm {
	minEt := setup.Calibration["ht_min_et"]
	return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
		var sum, count float64
		found := in.Needs[0]
		et := found.Column("et")
		for i := range found.Len() {
			if cluster := found.Row(i); cluster[et] > minEt {
				sum, count = sum+cluster[et], count+1
			}
		}
		in.Work += uint64(found.Len())
		out.Add(sum, count)
	})
}
