package sitemodel
import "testing"
func TestZ(t *testing.T) {
 judge(t, []trial{{name:"needed", Fill:onCrowdedHosts(100_000, 10*s, Fault{5*s, Starve(118,0.29,0.8,0.53)}), seeds: 1},
 {name:"fifth", Fill:onCrowdedHosts(100_000, 9*s, Fault{5*s, Starve(40,0.2,0.2,0.2)}), seeds: 1}})
}
