package e2e

import (
	"strings"
	"testing"
)

func TestStatusNamesTheWitnessesThatTheCatalogWaitsFor(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(6)
		cluster := o.processes()
		for _, p := range cluster.Processes() {
			o.eventually(func() error { return o.witnessed(cluster, p) })
		}
		follower := "coordinator-1"
		if o.leadingCoordinator() == follower {
			follower = "coordinator-2"
		}
		o.kill(follower, "node-1", "node-2", "node-3", "node-4")
		var said string
		for range 3 { // silence takes some seconds to be noticed
			status := o.start("status")
			status.status()
			if said = status.String(); strings.Contains(said, "witnesses") && strings.Contains(said, follower) && strings.Contains(said, "cannot reach node-") {
				return
			}
		}
		o.Error(said)
	})
}

// The coordinators that are left wait too, so the catalog cannot record anything until theirs is given up.
func TestGivingUpAZoneThatDidNotReturnFromAPowerCutEndsTheWait(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(6, "--zones", "3")
		o.createWithValue(want, "orders")
		cluster := o.processes()
		for _, p := range cluster.Processes() {
			o.eventually(func() error { return o.witnessed(cluster, p) })
		}
		var lost, left []string
		for _, m := range o.members() { // coordinators first
			if m.Zone == "zone-1" {
				lost = append(lost, m.Name)
			} else {
				left = append(left, m.Name)
			}
		}
		o.kill()
		for _, name := range left {
			o.rollBack(name, o.snapshot(name)) // a copy has another lock, as after a reboot
		}
		o.launch(left...)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "orders", "k")
			return unless(err != nil && strings.Contains(err.Error(), "recover --gone"), "a look-up gave %v", err)
		})
		for _, name := range lost {
			o.eventually(func() error {
				gone := o.start("recover", "--gone", name, "--yes")
				return unless(gone.status() == 0, "%s", gone)
			})
		}
		o.createWithValue(want, "later")
		o.checkExport(want)
	})
}
