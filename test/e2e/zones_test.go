package e2e

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
)

// zoneSize is how many nodes each of three zones has. With six, a disk's first choices of witnesses are only some of them.
const zoneSize = 6

// manyShards gives each of 18 nodes several replicas, in shards of 2 MiB.
var manyShards = gen.Config{Tables: 20, Files: 160, Bytes: 64 * mib, Seed: 1}

// inZone returns the names of a zone's processes that have one of the roles.
func (o *operator) inZone(zone string, roles ...string) (names []string) {
	o.Helper()
	for _, m := range o.members() {
		if m.Zone == zone && slices.Contains(roles, m.Role) {
			names = append(names, m.Name)
		}
	}
	if len(names) == 0 {
		o.Fatalf("%s has no %v", zone, roles)
	}
	return names
}

var chosenWitnesses = regexp.MustCompile(`choosing new witnesses.*"witnesses":(.*)`)

// awaitSixthWitnesses waits until every running process has chosen its witnesses anew, as it does during a zone's outage.
func (o *operator) awaitSixthWitnesses() {
	o.Helper()
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.eventually(func() error {
			if pid, _ := cluster.Pid(p.Name); pid == 0 {
				return nil
			}
			log, err := os.ReadFile(cluster.LogFile(p.Name))
			choices := chosenWitnesses.FindAllSubmatch(log, -1)
			six := len(choices) > 0 && bytes.Count(choices[len(choices)-1][1], []byte("node-")) == 6
			return unless(six, "%s has logged %s (%v)", p.Name, choices, err)
		})
	}
}

// Each zone is lost as soon as every shard has its three copies again, with no time allowed for witnesses.
func TestEachZoneMayBeLostInTurnAfterANodeWasDestroyed(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", manyShards)
		o.up(3*zoneSize, "--zones", "3")
		restore := o.startHeld(s, "--shard-size", "2MiB")
		destroyed := o.inZone("zone-1", "node")[0]
		o.kill(destroyed)
		o.finishHeld()
		o.succeeds(restore)

		for i := range 3 {
			zone := fmt.Sprint("zone-", i+1)
			lost := slices.DeleteFunc(o.inZone(zone, "node", "coordinator"), func(name string) bool { return name == destroyed })
			o.kill(lost...)
			for table, pairs := range s.contents {
				o.run("put", table, "without", zone)
				pairs["without"] = zone
			}
			o.checkExport(s.contents)
			o.awaitSixthWitnesses()
			for _, name := range lost {
				o.must(o.processes().Start(name))
			}
			o.eventually(func() error {
				troubled := slices.DeleteFunc(o.shards(), func(s shard) bool { return s.State == "serving" && s.Note == "" })
				return unless(len(troubled) == 0, "after %s returned, some shards are %v", zone, troubled)
			})
			o.must(o.poll(30*time.Second, func() error {
				status := o.start("status", "--json")
				status.status()
				said := status.stdout.String() // an answer from the leader names the destroyed node
				return unless(strings.Contains(said, "node_away") && !strings.Contains(said, "zone_needed"), "after %s returned, %s", zone, status)
			}))
		}
		o.checkData(s.contents)
	})
}
