package links

// smallPacket is the most that one write may carry over a path that loses large packets.
const smallPacket = 1200

// Loss says what a broken path loses.
type Loss int32

const (
	// NoPackets is a path that works.
	NoPackets Loss = iota
	// LargePackets is a path whose MTU is smaller than its ends believe. Small messages pass, until a
	// large one stalls the connection behind it.
	LargePackets
	// AllPackets is a path that is cut.
	AllPackets
)

// SetLoss breaks or mends the path from one host to another, for open and new connections. As TCP
// sends lost packets again, what was held up arrives once the path is mended. Heal does not mend it.
func (n *Network) SetLoss(from, to Host, loss Loss) {
	n.state.pairs[from.index][to.index].loss.Store(int32(loss))
}

// Forget silently stalls every open connection for ever, as a firewall does that has lost its state.
// New connections work.
func (n *Network) Forget() { n.state.generation.Add(1) }

// Redirect makes new connections to a proxied host's advertised address reach another host, as a
// stale name does. Redirecting a host to itself ends that. Open connections stay where they are.
func (n *Network) Redirect(h, to Host) { n.state.misdirected[h.index].Store(int32(to.index - h.index)) }

// target returns the host that h's advertised address leads to.
func (n *Network) target(h Host) Host {
	return n.Host(h.index + int(n.state.misdirected[h.index].Load()))
}
