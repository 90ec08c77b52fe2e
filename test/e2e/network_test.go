package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// wiring is the network of a cluster whose paths can be broken.
type wiring struct {
	*links.Network
	hosts   map[string]links.Host
	cluster *local.Cluster // starts processes inside the wiring
}

// upWired starts a cluster in three zones, with every connection between its processes going through the wiring.
func (o *operator) upWired(nodes int) wiring {
	o.Helper()
	if runtime.GOOS != "linux" {
		o.Skip("needs all of 127.0.0.0/8 on loopback")
	}
	state := filepath.Join(o.work, "network")
	network, err := links.New(state, nodes+4) // with the coordinators, and a host to spare for a store
	o.must(err)
	o.Cleanup(func() { o.must(network.Close()) })
	o.startProxies(state)
	w := wiring{Network: network, hosts: map[string]links.Host{}}
	w.cluster, err = local.Open(o.dir, local.Options{
		Nodes: nodes, Zones: 3, Binary: binary,
		Place: func(p *local.Process) error {
			w.hosts[p.Name] = network.Host(len(w.hosts))
			p.Listen, p.Advertise = w.hosts[p.Name].Listen, w.hosts[p.Name].Advertise
			return nil
		},
		Launch: func(p local.Process, command *exec.Cmd) {
			command.Args = append(command.Args, "--outbound-ip", w.hosts[p.Name].IP.String())
		},
	})
	o.must(err)
	o.must(w.cluster.Up(o.ctx))
	return w
}

// lose breaks the paths between one process and some others, both ways.
func (w wiring) lose(loss links.Loss, one string, others ...string) {
	for _, other := range others {
		w.SetLoss(w.hosts[one], w.hosts[other], loss)
		w.SetLoss(w.hosts[other], w.hosts[one], loss)
	}
}

// awaitStatus waits until `status` shows all of the texts and none of those that are unwanted.
func (o *operator) awaitStatus(texts []string, unwanted ...string) {
	o.Helper()
	o.eventually(func() error {
		c := o.start("status", "--json")
		c.status()
		shown := func(text string) bool { return strings.Contains(c.stdout.String(), text) }
		missing := slices.DeleteFunc(slices.Clone(texts), shown)
		return unless(len(missing) == 0 && !slices.ContainsFunc(unwanted, shown), "want %q and not %q: %s", texts, unwanted, c)
	})
}

func TestWorkGoesOnAcrossBrokenPaths(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	w := o.upWired(6)
	o.restore(s.url)
	leader := o.leadingCoordinator()

	o.sub("a node loses the leading coordinator and two nodes lose each other", func(o *operator) {
		w.lose(links.AllPackets, "node-1", leader)
		w.lose(links.AllPackets, "node-2", "node-6")
		o.checkData(s.contents)
		o.run("node", "drain", "node-3") // to node-6, the other node of its zone
		o.awaitStatus([]string{"path_relayed", "node-1 to " + leader, "node-2 to node-6"}, "node_away", "path_cut")
		w.lose(links.NoPackets, "node-1", leader)
		w.lose(links.NoPackets, "node-2", "node-6")
		o.awaitStatus([]string{"problems"}, "path_")
	})
	o.sub("the leading coordinator loses every node", func(o *operator) {
		w.lose(links.AllPackets, leader, nodeNames(6)...)
		o.awaitStatus([]string{"path_relayed"}, "node_away")
		restore := o.startRestore(s.url, "--prefix", "again/")
		o.succeeds(restore.exits(0).says("cannot connect to", "goes through"))
		o.checkData(contents{}.add("", s.contents).add("again/", s.contents))
	})
}

func TestANodeThatIsCutOffFromTheOtherNodesGetsNoWork(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	w := o.upWired(5)
	others := nodeNames(4)
	w.lose(links.AllPackets, "node-5", others...)
	o.succeeds(o.startRestore(s.url).exits(0).says("node-5"))
	o.checkData(s.contents)
	o.awaitStatus([]string{"node_away", "node_refused", "other node"})
	w.lose(links.NoPackets, "node-5", others...)
	o.awaitStatus([]string{"problems"}, "node_away", "node_refused", "path_")
}

// serveNode starts one more node, which listens where it does not say that it does.
func (o *operator) serveNode(name, advertise string) *command {
	o.Helper()
	keys := filepath.Join(o.work, name+"-keys")
	o.run("cert", "issue", "--role", "node", "--to", keys)
	return o.start("serve", "node", "--cluster", keys, "--data", filepath.Join(o.work, name), "--name", name,
		"--advertise", advertise, "--listen", "127.0.0.1:0")
}

func TestUnreachableNodesAndClonesAreRefusedAndNamed(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(3)
	silent, err := net.Listen("tcp", "127.0.0.1:0") // accepts nothing, like a port behind a firewall
	o.must(err)
	defer silent.Close()
	o.serveNode("walled", silent.Addr().String())
	members := o.members()
	original := members[slices.IndexFunc(members, func(m member) bool { return m.Name == "node-1" })]
	o.serveNode("node-1", original.Address)
	o.eventually(func() error {
		notes := o.run("nodes").stdout.String()
		return unless(strings.Contains(notes, "walled cannot be reached") && strings.Contains(notes, "two processes claim to be node-1"), "%s", notes)
	})
	o.awaitProblems("node_refused")

	o.succeeds(o.startRestore(s.url).exits(0).says("walled", "two processes"))
	o.checkData(s.contents)
	for _, shard := range o.shards() {
		if slices.Contains(shard.Replicas, "walled") {
			t.Errorf("shard %d is on %v", shard.ID, shard.Replicas)
		}
	}
}

func TestACertificateThatExpiresSoonIsNamed(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tiny)
		o.up(3)
		o.kill()
		folders, err := filepath.Glob(filepath.Join(o.dir, "*", trust.CertificateFile))
		o.must(err)
		authority, err := tls.LoadX509KeyPair(filepath.Join(o.dir, trust.AuthorityFile), filepath.Join(o.dir, trust.AuthorityKeyFile))
		o.must(err)
		for _, path := range folders {
			pair, err := tls.LoadX509KeyPair(path, filepath.Join(filepath.Dir(path), trust.KeyFile))
			o.must(err)
			pair.Leaf.NotAfter = time.Now().Add(time.Hour)
			der, err := x509.CreateCertificate(rand.Reader, pair.Leaf, authority.Leaf, pair.Leaf.PublicKey, authority.PrivateKey)
			o.must(err)
			o.must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
		}
		o.up(3)
		o.awaitProblems("certificate_expiring").shows("node-1")
		o.run("restore", s.url, "--dry-run").shows("the certificate of", "expires at")
		log, err := os.ReadFile(o.processes().LogFile("node-1"))
		if err != nil || !strings.Contains(string(log), "certificate expires at") {
			o.Errorf("the node's log does not mention it (%v): %s", err, log)
		}
	})
}
