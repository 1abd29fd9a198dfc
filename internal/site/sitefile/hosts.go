package sitefile

import "valmont.example/kestrel/internal/site"

// maxNodes bounds what a file can make the parser allocate.
const maxNodes = site.MaxNodes

// expandHosts turns a pattern such as "farm[0-3,07-09].example" into its hosts.
func expandHosts(pattern string) ([]string, error) {
	hosts, err := site.Expand("host", pattern)
	for i := 0; i < len(hosts) && err == nil; i++ {
		err = site.CheckHost(hosts[i])
	}
	return hosts, err
}
