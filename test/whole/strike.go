package whole

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
)

// A Fault is one way to hurt a cluster. Inflict returns once it has mended what it broke.
type Fault struct {
	Name    string
	Inflict func(*Strike)
}

// Named returns some of the Faults.
func Named(names ...string) (faults []Fault) {
	for _, name := range names {
		i := slices.IndexFunc(Faults, func(f Fault) bool { return f.Name == name })
		if i < 0 {
			panic("there is no fault called " + name)
		}
		faults = append(faults, Faults[i])
	}
	return faults
}

// A Strike is one occurrence of a fault. Others may overlap it.
type Strike struct {
	*Cluster
	Random *rand.Rand // its own
	Lasts  time.Duration

	name    string
	holding Machines
}

// longestStrike outlasts the two minutes for which the cluster waits for an absent node.
const longestStrike = 150 * time.Second

// Inflict draws rounds of up to three overlapping faults, with calms between them, and returns once all are mended.
// That takes about as long as given, and at most twice that.
func (c *Cluster) Inflict(length time.Duration, faults ...Fault) {
	if *onlyFaults != "" {
		faults = Named(strings.Split(*onlyFaults, ",")...)
	}
	random := split(c.Random)
	for planned := time.Duration(0); planned < length; {
		var round sync.WaitGroup
		var lasts time.Duration
		for range 1 + random.IntN(3) {
			fault, after := pick(random, faults), upTo(random, 2*time.Second)
			most := pick(random, []time.Duration{time.Second, 3 * time.Second, 3 * time.Second, 8 * time.Second, 8 * time.Second, 20 * time.Second})
			if random.IntN(30) == 0 {
				most = longestStrike
			}
			s := &Strike{Cluster: c, Random: split(random), Lasts: min(most/8+upTo(random, most*7/8), length), name: fault.Name}
			lasts = max(lasts, after+s.Lasts)
			round.Go(func() {
				time.Sleep(after)
				defer s.release()
				fault.Inflict(s)
			})
		}
		round.Wait()
		c.Notef("calm")
		calm := upTo(random, 6*time.Second)
		time.Sleep(calm)
		planned += lasts + calm
	}
}

// Aim chooses one node, one coordinator, the leading one, a zone, several machines, all of a role, or all.
func (s *Strike) Aim() Machines {
	all := s.Machines()
	node, coordinator := Machines{pick(s.Random, s.Nodes())}, Machines{pick(s.Random, s.Coordinators())}
	zone, several := s.Zone(1+s.Random.IntN(zones)), someOf(s.Random, all)
	aims := []Machines{node, node, node, coordinator, nil, nil, nil, zone, zone, several, several, s.Nodes(), s.Coordinators(), all}
	if aimed := pick(s.Random, aims); aimed != nil {
		return aimed
	} else if leader := s.Leader(); leader != nil {
		return Machines{leader}
	}
	return coordinator
}

// Victims returns the one coordinator and the one node whose disks may be lost, so that no group loses two.
func (c *Cluster) Victims() Machines { return c.Zone(1 + int(c.Seed%zones))[:2] }

// Spare waits until no strike holds a machine, and keeps all later ones from stopping or starting it.
func (c *Cluster) Spare(m *Machine) {
	for len((&Strike{Cluster: c}).Hold(Machines{m})) == 0 {
		time.Sleep(50 * time.Millisecond)
	}
}

// Victim chooses one of the Victims.
func (s *Strike) Victim() Machines { return Machines{pick(s.Random, s.Victims())} }

// Hold returns those of the machines that run and that no other strike holds, and holds them until this one ends.
func (s *Strike) Hold(wanted Machines) Machines {
	s.mu.Lock()
	defer s.mu.Unlock()
	got := wanted.Where(func(m *Machine) bool { return !s.held[m] && m.Running() })
	for _, m := range got {
		s.held[m], s.holding = true, append(s.holding, m)
	}
	return got
}

func (s *Strike) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.holding {
		delete(s.held, m)
	}
}

// Begin records that the fault begins, and what it hits.
func (s *Strike) Begin(hits any) {
	s.Record.Addf(history.Fault, "%s in %s for %v: %+v", s.name, s.Name, s.Lasts.Round(time.Millisecond), hits)
}

// Last is Begin, and then waits for as long as the strike lasts.
func (s *Strike) Last(hits any) {
	s.Begin(hits)
	time.Sleep(s.Lasts)
}

// During holds machines and hurts each at once. When the strike is over, it calls what hurt returned.
func (s *Strike) During(targets Machines, hurt func(*Machine) (mend func())) {
	targets = s.Hold(targets)
	s.Begin(targets)
	targets.Each(func(m *Machine) {
		defer hurt(m)()
		time.Sleep(s.Lasts)
	})
}

// Down is During for a fault that ends processes. They are started again.
func (s *Strike) Down(targets Machines, end func(*Machine)) {
	s.During(targets, func(m *Machine) func() { end(m); return m.Start })
}

// Between aims, and breaks the paths between those machines and the rest. Clients still reach all.
func (s *Strike) Between(cut func(aimed, rest []*Host) (mend func())) {
	aimed := s.Aim()
	rest := s.Machines().Without(aimed)
	if len(rest) == 0 {
		rest = aimed
	}
	defer cut(aimed.Hosts(), rest.Hosts())()
	s.Last(aimed)
}

func split(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func someOf[T any](random *rand.Rand, from []T) []T {
	return slices.DeleteFunc(slices.Clone(from), func(T) bool { return random.IntN(2) == 0 })
}

func upTo(random *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(most)))
}
