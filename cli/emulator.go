package cli

import (
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/emulator/cost"
	_ "valmont.example/kestrel/internal/emulator/trap" // for drills, and to replay them
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
)

func init() { judge.LeastTime = cost.Due }

// addCost makes the farm command pay the cost in its site's scenario, of which the node itself knows nothing.
func addCost(root *cobra.Command, o *options) {
	farm, _, err := root.Find([]string{string(site.Farm)})
	cobra.CheckErr(err)
	farm.PreRunE = func(*cobra.Command, []string) error {
		s, err := o.loadSite()
		if err != nil {
			return err
		}
		cost.Start(s.Scenario.Cost.Stage1, s.Scenario.Cost.Stage2)
		return nil
	}
}
