package e2e

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
)

func TestAScanThatNodesDivideReturnsEachPairOnce(t *testing.T) {
	simulate(t, func(o *operator) {
		pairs := map[string]string{}
		var keys []string
		for i := range 12_000 {
			keys = append(keys, fmt.Sprintf("%05d", i))
			pairs[keys[i]] = strings.Repeat(fmt.Sprintf("%x", sha256.Sum256([]byte(keys[i]))), 15)
		}
		s := o.importData("b", contents{"t": pairs})
		o.up(3)
		o.restore(s.url)
		kv := o.kvAt("node-1", o)
		o.eventually(func() error {
			page, err := kv.Scan(o.ctx, &api.ScanRequest{Table: "t", Divide: true})
			return unless(len(page.GetDivisions()) > 0, "the node offers no divisions: %v", err)
		})
		c, err := client.Open(o.dir, client.WithTimeout(time.Hour), client.WithDialer(o.dial)) // so that it reads in parallel however slow the machine is
		o.must(err)
		defer func() { _ = c.Close() }()
		var got []string
		for pair, err := range c.Scan(o.ctx, "t", client.Range{Start: []byte(keys[100]), End: []byte(keys[11_900]), ReadAhead: true}) {
			o.must(err)
			if got = append(got, string(pair.Key)); string(pair.Value) != pairs[string(pair.Key)] {
				o.Fatalf("%s has the wrong value", pair.Key)
			}
		}
		if !slices.Equal(got, keys[100:11_900]) {
			o.Errorf("the scan's %d keys are not those of its range", len(got))
		}
	})
}
