package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// The store's rate has settled once a sample is no more than rising times those before it.
	rising = 1.15
	// It is not measured while copies that had begun still bring strayShare of the bytes.
	strayShare = 0.1
	// No trial is made unless nodes spend waitingShare of their time waiting for bytes, with their disks and processors idle.
	// Half of their time will do if that goes on for halfIdleTime.
	waitingShare = 0.7
	halfIdleTime = 5 * time.Second
	// Nor is one made with less than leastLeft to go.
	leastLeft = 3 * time.Second

	// A sample speaks for sharing if that brought shareGain times the bytes. It speaks against if peers sent tellingShare
	// of them and under addedShare of those came on top, or if the rate fell to lossShare. Any other says nothing.
	shareGain, tellingShare, addedShare, lossShare = 1.25, 0.15, 0.3, 0.8
	// A trial ends once one side leads by so many samples, or after longestTrial.
	leadFor, leadAgainst = 4, 2
	longestTrial         = 30 * time.Second
	// A gain of plainGain, which two trials found or which sets a zone apart, is more than chance or a slow start gives.
	plainGain = 2

	// A verdict is checked after its first wait, and then ever more rarely. One for sharing is checked sooner, since the
	// copies only pause for that, and catch up afterwards. A zone whose links they fill cannot, and waits longest.
	firstSharedWait, longestSharedWait = 5 * time.Second, 2 * time.Minute
	firstDirectWait, longestDirectWait = time.Minute, 15 * time.Minute
	waitGrowth                         = 3
	// Nodes that do not share are tried again early once their last trial would have counted as a gain for fallenTime, or a
	// third of that as a plain one.
	fallenTime = 3 * time.Second
	// If sharing leaves the store under idleShare of its rate, the nodes are the limit, and each copy costs two of them.
	// They then use the store as well, until it has been busy again for looseTime. After a plain gain it would add little.
	idleShare = 0.75
	looseTime = 2 * time.Second
)

// Intake sums what some nodes received while they had downloads.
type Intake struct {
	Store, Peers  int64         // bytes
	Time, Waiting time.Duration // of all the nodes together
}

// Add adds another's sums.
func (i *Intake) Add(more Intake) {
	*i = Intake{i.Store + more.Store, i.Peers + more.Peers, i.Time + more.Time, i.Waiting + more.Waiting}
}

// rate returns the bytes a second of the mean node.
func (i Intake) rate() float64 { return float64(i.Store+i.Peers) / i.Time.Seconds() }

func (i Intake) waits() bool { return i.Waiting.Seconds() >= waitingShare*i.Time.Seconds() }

// A Sample is what a job's nodes received in a stretch of time, all of it under the Chooser's present orders.
type Sample struct {
	Time  time.Duration
	Zones map[string]Intake
	// Left is the bytes that the mean node has yet to load. It is zero if no trial is possible, or worth its connections.
	Left int64
}

// without returns the sample less some zones, unless it has no others.
func (s Sample) without(zones []string) Sample {
	rest := maps.Clone(s.Zones)
	maps.DeleteFunc(rest, func(zone string, _ Intake) bool { return slices.Contains(zones, zone) })
	if len(rest) > 0 {
		s.Zones = rest
	}
	return s
}

// rates are the bytes a second of the mean node: over all, in the slowest zone, and in the median one.
type rates struct{ all, slowest, median float64 }

// sum returns a sample's total, its rates, and its thin zones: those that wait for bytes and get far fewer than the median one.
func (s Sample) sum() (all Intake, r rates, thin []string) {
	zones := slices.SortedFunc(maps.Values(s.Zones), func(a, b Intake) int { return cmp.Compare(a.rate(), b.rate()) })
	r.slowest, r.median = zones[0].rate(), zones[len(zones)/2].rate()
	for name, zone := range s.Zones {
		if all.Add(zone); zone.waits() && shareGain*zone.rate() < r.median {
			thin = append(thin, name)
		}
	}
	r.all = all.rate()
	return all, r, thin
}

// then returns the mean of these rates and later ones. Zero rates do not count.
func (r rates) then(later rates) rates {
	if r.all == 0 {
		return later
	}
	return rates{(r.all + later.all) / 2, (r.slowest + later.slowest) / 2, (r.median + later.median) / 2}
}

// beats reports whether a job would end much sooner at these rates than at others. The slowest zone counts only if it is thin.
func (r rates) beats(other rates, thin []string) bool {
	return r.all > shareGain*other.all || len(thin) > 0 && r.slowest > shareGain*other.slowest && r.all > other.all
}

type phase int

const (
	measuring  phase = iota // the store alone
	trying                  // copies as well
	tryingRest              // the thin zones have gained, which says nothing of the others yet
	settled
)

// A verdict says which nodes share downloads.
type verdict struct {
	sharing bool
	only    []string // the zones that do, unless all do
	plain   bool     // see plainGain
}

// Chooser decides whether a job's replicas share downloads. A full store looks like full links, so it makes a trial: if
// copying from peers as well brings in more bytes, for the job or for a zone that was behind, the store or that zone's path
// to it was the limit. The rates are sums over many nodes, so that one node's read-back or busy moment decides nothing.
type Chooser struct {
	verdict  verdict
	wait     time.Duration // before it is checked
	phase    phase
	spent    time.Duration // in the phase
	halfIdle time.Duration // grows while the nodes mostly wait, and shrinks while they do not

	alone    rates         // without copies
	thin     []string      // the zones that were thin in every sample of those
	tried    rates         // with copies, late in the last trial
	lead     int           // of its samples for sharing over those against
	restLead int           // likewise, by the zones that are not thin
	fallen   time.Duration // for which the rates have been well below that trial's

	storeRate float64       // bytes a second to all the nodes, without copies
	loose     time.Duration // what is left of looseTime
}

// TakeOver returns a Chooser that goes on from the order which a node has from an earlier leader.
func TakeOver(order pb.Sharing) *Chooser {
	if order.HasVerdict() {
		return &Chooser{verdict: verdict{sharing: true}, wait: firstSharedWait, phase: settled}
	}
	return &Chooser{}
}

// Order returns what the nodes that the verdict concerns are to do now. A nil Chooser has not decided.
func (c *Chooser) Order() pb.Sharing {
	if c == nil {
		return pb.Sharing_SHARING_UNDECIDED
	}
	return c.order(c.verdict.sharing)
}

// OrderIn returns what the nodes of one zone are to do now.
func (c *Chooser) OrderIn(zone string) pb.Sharing {
	if c == nil || c.verdict.only == nil {
		return c.Order()
	}
	return c.order(slices.Contains(c.verdict.only, zone))
}

func (c *Chooser) order(sharing bool) pb.Sharing {
	switch {
	case sharing && c.phase == measuring:
		return pb.Sharing_SHARING_PAUSED
	case sharing && c.loose > 0:
		return pb.Sharing_SHARING_LOOSELY
	case sharing && c.verdict.plain:
		return pb.Sharing_SHARING_FULLY
	case sharing:
		return pb.Sharing_SHARING_ON
	case c.phase == trying || c.phase == tryingRest:
		return pb.Sharing_SHARING_TRIAL
	}
	return pb.Sharing_SHARING_OFF
}

// Tick advances by one sample.
func (c *Chooser) Tick(s Sample) {
	c.spent += s.Time
	all, now, thin := s.sum()
	copied, storeRate := float64(all.Peers)/all.Time.Seconds(), float64(all.Store)/s.Time.Seconds()
	worth := float64(s.Left) > now.all*leastLeft.Seconds()
	if 2*all.Waiting >= all.Time {
		c.halfIdle = min(c.halfIdle+s.Time, 2*halfIdleTime)
	} else {
		c.halfIdle = max(c.halfIdle-s.Time, 0)
	}
	waits := all.waits() || len(thin) > 0 || c.halfIdle >= halfIdleTime
	switch {
	case c.phase == measuring && (c.verdict.sharing || worth && waits) && copied < strayShare*now.all:
		c.measure(now, thin)
		c.storeRate = storeRate
	case c.phase == measuring:
		c.alone = rates{}
	case c.phase == trying:
		c.restLead += c.voteOfRest(s)
		c.try(now, copied)
	case c.phase == tryingRest:
		c.restLead += c.voteOfRest(s)
		c.tried = c.tried.then(now)
		c.decideForRest()
	default:
		allShare := c.verdict.sharing && c.verdict.only == nil
		if c.fallen += s.Time; allShare || !waits || !c.tried.beats(now, thin) {
			c.fallen = 0
		} else if c.tried.all > plainGain*now.all {
			c.fallen += 2 * s.Time
		}
		if c.loose -= s.Time; allShare && !c.verdict.plain && storeRate < idleShare*c.storeRate {
			c.loose = looseTime
		}
		if worth && (c.spent >= c.wait || c.fallen >= fallenTime) {
			*c = Chooser{verdict: c.verdict, wait: c.wait, halfIdle: c.halfIdle}
		}
	}
}

// measure begins a trial once the store's rate has settled.
func (c *Chooser) measure(now rates, thin []string) {
	if c.alone.all > 0 {
		thin = slices.DeleteFunc(thin, func(zone string) bool { return !slices.Contains(c.thin, zone) })
		if now.all <= rising*c.alone.all {
			c.phase, c.spent = trying, 0
		}
	}
	c.alone, c.thin = c.alone.then(now), thin
}

// try weighs a sample of a trial, in which peers sent the mean node so many bytes a second.
func (c *Chooser) try(now rates, copied float64) {
	gains := now.beats(c.alone, c.thin)
	if gains && len(c.thin) > 0 && now.slowest > 2*plainGain*c.alone.slowest {
		c.lead += 2 // shards that are sealed meanwhile leave the zone late replicas
	} else {
		c.lead += vote(gains, c.alone.all, now.all, copied)
	}
	c.tried = c.tried.then(now)
	if c.isOver(c.lead) {
		c.decide()
	}
}

// voteOfRest weighs a sample of a trial for the zones that are not thin.
func (c *Chooser) voteOfRest(s Sample) int {
	rest, r, _ := s.without(c.thin).sum()
	return vote(r.all > shareGain*c.alone.median, c.alone.median, r.all, float64(rest.Peers)/rest.Time.Seconds())
}

// decideForRest ends the trial once the zones that are not thin have had their say. All share if those gain too.
func (c *Chooser) decideForRest() {
	if !c.isOver(c.restLead) {
		return
	}
	if c.restLead > 0 {
		c.verdict.only, c.wait = nil, firstSharedWait
	}
	c.phase, c.spent = settled, 0
}

// vote returns 1 if a sample speaks for sharing, -1 if it speaks against, and 0 if it says nothing.
func vote(gains bool, alone, now, copied float64) int {
	added := now - alone
	switch {
	case gains && copied > added/2: // otherwise it is the store that has got faster
		return 1
	case gains || copied >= tellingShare*now && added < addedShare*copied || now < lossShare*alone:
		return -1
	}
	return 0
}

func (c *Chooser) isOver(lead int) bool {
	return lead >= leadFor || lead <= -leadAgainst || c.spent >= longestTrial
}

func (c *Chooser) decide() {
	v := verdict{sharing: c.lead > 0}
	first, longest := firstDirectWait, longestDirectWait
	switch {
	case v.sharing && len(c.thin) > 0 && c.tried.median <= shareGain*c.alone.median:
		v.only, v.plain = c.thin, c.tried.slowest > plainGain*c.alone.slowest
		if first, longest = firstSharedWait, longestSharedWait; v.plain {
			first = longest
		}
	case v.sharing:
		v.plain = c.verdict.sharing && c.tried.all > plainGain*c.alone.all
		first, longest = firstSharedWait, longestSharedWait
	}
	if v.sharing != c.verdict.sharing {
		c.wait = 0
	}
	c.verdict, c.wait = v, min(max(waitGrowth*c.wait, first), longest)
	if v.only == nil {
		c.phase, c.spent = settled, 0
		return
	}
	c.phase = tryingRest
	c.decideForRest()
}
