package problems

import (
	"maps"
	"slices"
)

// Network is what the leading coordinator knows of the connections between members. Each map goes
// from a subject's name to its detail.
type Network struct {
	Refused      map[string]string // by node
	Cut, Relayed map[string]string // by path, written "FROM to TO"
	Expiring     map[string]string // by node or coordinator
	// Ahead names the nodes whose disks hold changes that a recovery of the catalog has lost. They are not in Refused.
	Ahead []string
}

var networkChecks = []check{{
	kind:  "node_refused",
	title: "Nodes that get no work",
	next:  "Fix what is named. The node joins by itself once it can.",
	find:  func(f Facts) []subject { return subjectsOf(f.Network.Refused) },
}, {
	kind:  "path_cut",
	title: "Broken network paths that no member can relay",
	next:  "Check the firewall, routes and DNS between these machines.",
	find:  func(f Facts) []subject { return subjectsOf(f.Network.Cut) },
}, {
	kind:  "path_relayed",
	title: "Broken network paths",
	next:  "Check the firewall, routes, MTU and DNS between these machines. Meanwhile a third member relays their traffic.",
	find:  func(f Facts) []subject { return subjectsOf(f.Network.Relayed) },
}, {
	kind:  "certificate_expiring",
	title: "Certificates that expire within 30 days, or have expired",
	next:  "Renew them with the `longshore cert issue` that made each folder, and restart the processes one at a time.",
	find:  func(f Facts) []subject { return subjectsOf(f.Network.Expiring) },
}}

func subjectsOf(details map[string]string) (subjects []subject) {
	for _, name := range slices.Sorted(maps.Keys(details)) {
		subjects = append(subjects, subject{name, details[name]})
	}
	return subjects
}
