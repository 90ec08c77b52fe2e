package e2e

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/links"
)

// wireStore also serves the store through the wiring, as the host "store", and returns the URL of a prefix there.
func (o *operator) wireStore(w wiring) (url func(prefix string) string) {
	host := w.Host(len(w.hosts))
	w.hosts["store"] = host
	l, err := net.Listen("tcp", host.Listen)
	o.must(err)
	go func() { _ = o.store.Serve(l) }() // it ends with the store
	return func(prefix string) string {
		return strings.Replace(o.store.url(prefix), o.store.endpoint, "http://"+host.Advertise, 1)
	}
}

func TestABrokenPathToTheStoreIsNamedUntilItIsMended(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	w := o.upWired(6)
	url := o.wireStore(w)
	outlasts := func(job func()) {
		w.lose(links.AllPackets, "node-2", "store")
		job()
		o.awaitStatus([]string{"node-2 to the store"}, "node-1 to", "node-3 to")
		w.lose(links.NoPackets, "node-2", "store")
		o.awaitStatus([]string{"problems"}, "path_")
	}
	outlasts(func() { o.run("restore", url("b")) })
	outlasts(func() { o.run("backup", "--to", url("again"), "--rate-limit", "1GB/s") })
	o.run("restore", url("again"), "--prefix", "again/")
	o.checkData(contents{}.add("", s.contents).add("again/", s.contents))
}

func TestABrokenPathToTheStoreStaysNamedThroughRestarts(t *testing.T) {
	o := newOperator(t)
	o.generate("b", medium)
	w := o.upWired(6)
	url := o.wireStore(w)
	named := func() { o.awaitStatus([]string{"node-2 to the store"}, "node-1 to the store", "node-3 to the store") }
	w.lose(links.AllPackets, "node-2", "store")
	o.run("restore", url("b"))
	named()
	o.kill(o.leadingCoordinator())
	o.awaitStatus([]string{"coordinator_away"})
	named()
	o.kill("node-2")
	o.awaitStatus([]string{"node_away"}, "node-2 to the store")
	o.must(w.cluster.Start("node-2"))
	named()
	w.lose(links.NoPackets, "node-2", "store")
	o.awaitStatus([]string{"problems"}, "to the store")
}

func TestABrokenPathToTheStoreStaysNamedWhenItsNodeAndTheLeaderRestartTogether(t *testing.T) {
	o := newOperator(t)
	o.generate("b", medium)
	w := o.upWired(6)
	url := o.wireStore(w)
	w.lose(links.AllPackets, "node-2", "store")
	o.run("restore", url("b"))
	o.awaitStatus([]string{"node-2 to the store"})
	o.kill("node-2", o.leadingCoordinator())
	o.must(w.cluster.Start("node-2"))
	o.awaitStatus([]string{"coordinator_away", "node-2 to the store"})
}

// The backup has one piece, so at least five nodes copy nothing.
func TestABackupNamesBrokenPathsThatItsCopiesDoNotShow(t *testing.T) {
	o := newOperator(t)
	w := o.upWired(6)
	url := o.wireStore(w)
	o.run("table", "create", "t")
	o.run("put", "t", "k", "v")
	replicas := o.shards()[0].Replicas
	idle := slices.DeleteFunc(nodeNames(6), func(node string) bool { return slices.Contains(replicas, node) })[0]
	w.lose(links.AllPackets, idle, "store")
	o.run("backup", "--to", url("b"))
	o.awaitStatus([]string{idle + " to the store"})
}
