package rig

import (
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestCheckZonesAllowsOnlyForcedDoubling(t *testing.T) {
	for name, c := range map[string]struct {
		live, first []string // a node's zone is its first letter
		ok          bool
	}{
		"apart":               {[]string{"a1", "a2", "b1", "b2", "c1", "c2"}, []string{"a2", "b1", "c1"}, true},
		"needlessly doubled":  {[]string{"a1", "a2", "b1", "b2", "c1", "c2"}, []string{"a1", "a2", "c1"}, false},
		"one zone is larger":  {[]string{"a1", "a2", "a3", "b1", "b2", "c1", "c2"}, []string{"a1", "a2", "c1"}, false},
		"one zone is too few": {[]string{"a1", "a2", "b1", "b2", "c1"}, []string{"a1", "a2", "c1"}, true},
		"two zones":           {[]string{"a1", "a2", "c1", "c2"}, []string{"a1", "a2", "c1"}, true},
	} {
		s := Shape{Live: c.live, Zones: map[string]string{}, Shards: []*api.Shard{{Replicas: c.first}}}
		for _, node := range c.live {
			s.Zones[node] = node[:1]
		}
		for range 39 {
			s.Shards = append(s.Shards, &api.Shard{Replicas: []string{"a1", "b1", "c1"}})
		}
		if err := s.CheckZones(); (err == nil) != c.ok {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
