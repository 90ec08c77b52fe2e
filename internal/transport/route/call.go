package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	firstPause = 5 * time.Millisecond
	lastPause  = 250 * time.Millisecond
	// firstReadWait bounds a read's first try at a node that is alive but gets
	// nowhere, such as a leader cut off from its followers. It ends when the reply
	// begins to arrive, and doubles each time that it runs out.
	firstReadWait = 3 * time.Second
	// refreshWait bounds a look-up when there is an older route to go on with.
	refreshWait = time.Second
	// refreshEvery is how many rounds pass between look-ups when no node has said
	// that the route is wrong. An election alone should not load the catalog.
	refreshEvery = 4
	// routesPerLookup lets one look-up serve the keys after it too.
	routesPerLookup = 256
	// maxTries ends a round in which stale hints lead on and on.
	maxTries = 8
)

// SignedTableHeader is the metadata in which a direct request carries api.LocateResponse's signed_table.
// A reply's trailer has it too if the node knows a later one.
const SignedTableHeader = "longshore-table-bin"

// errAgain ends a round in which nothing was done.
var errAgain = errors.New("try again")

var errOverrun = errors.New("it was too slow to answer")

// call is one request on its way to a leader.
type call struct {
	router  *Router
	table   string
	key     []byte
	write   bool
	invoke  func(context.Context, api.KVClient, []grpc.CallOption) error
	onRetry func() // if set, it is called after each round that failed

	route    *route
	stale    bool          // the route should be looked up again
	located  bool          // the route is the catalog's answer to this call
	overruns int           // tries that ran out of time
	rest     time.Duration // that a busy node has asked for
	cause    string        // why the last try failed
}

// retry runs round, with a route, until it returns anything but errAgain.
func (c *call) retry(ctx context.Context, round func(context.Context) error) error {
	c.route = c.router.routes.find(c.table, c.key)
	routed := func() error {
		if err := c.locate(ctx); err != nil {
			return err
		}
		return round(ctx)
	}
	pause := firstPause
	for rounds := 1; ; rounds++ {
		err := c.inTurn(ctx, rounds, routed)
		if !errors.Is(err, errAgain) {
			if err != nil && api.ReasonOf(err) == api.Reason_REASON_NO_SUCH_TABLE {
				c.router.routes.forget(c.table)
			}
			return err
		}
		c.stale = c.stale || rounds%refreshEvery == 0
		if c.onRetry != nil {
			c.onRetry()
		}
		if errors.Is(err, errNoTurn) || rounds >= freeRounds && !c.mayWait(ctx) || !parallel.Sleep(ctx, c.rest+pause/2+rand.N(pause)) {
			c.refreshLater()
			return api.Errorf(api.Reason_REASON_UNAVAILABLE,
				"unavailable: table %q cannot be reached, and nothing was changed (%s); try again, or see `longshore nodes`", c.table, c.cause)
		}
		pause, c.rest = min(2*pause, lastPause), 0
	}
}

// inTurn runs the call's nth round, as soon as the router's retryLimit allows.
func (c *call) inTurn(ctx context.Context, nth int, round func() error) (err error) {
	limit := c.router.retries
	lane, shard := limit.lane(c.table, c.route), limit.hash(c.table, c.route)
	if c.write { // a shard that takes no writes may still be read
		shard++
	}
	if nth > freeRounds || (limit.isDown(shard) || limit.crowded(lane)) && c.mayWait(ctx) {
		err = limit.run(ctx, lane, round)
	} else {
		err = limit.runFree(lane, round)
	}
	switch failed := errors.Is(err, errAgain); {
	case errors.Is(err, errNoTurn):
		c.cause = cmp.Or(c.cause, "too many of this client's calls are waiting")
	case !failed || nth > freeRounds && c.rest == 0: // a busy node refuses only some calls
		limit.setDown(shard, failed)
	}
	return err
}

type withoutWaitingKey struct{}

// WithoutWaiting returns a context whose calls follow a shard that has moved, and wait for a busy node, but give a shard up if it is down.
func WithoutWaiting(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutWaitingKey{}, true)
}

func (c *call) mayWait(ctx context.Context) bool {
	return (c.rest > 0 || ctx.Value(withoutWaitingKey{}) == nil) && rpc.MayWait(ctx)
}

// refreshLater looks a failed call's route up again in the background, at most once in each
// refreshWait. Calls with short deadlines end before they would do that themselves.
func (c *call) refreshLater() {
	if c.route == nil || time.Since(c.route.fetched) < refreshWait || !c.route.refreshing.CompareAndSwap(false, true) {
		return
	}
	old, later := c.route, &call{router: c.router, table: c.table, key: slices.Clone(c.key)}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		defer cancel()
		if err := later.locate(ctx); err != nil && !errors.Is(err, errAgain) {
			later.router.routes.forget(later.table)
		}
		time.AfterFunc(refreshWait, func() { old.refreshing.Store(false) })
	}()
}

// locate asks the catalog for the route if there is none or it is stale. A stale
// route is kept if the catalog does not answer.
func (c *call) locate(ctx context.Context) error {
	if c.route != nil && !c.stale {
		return nil
	}
	if c.route != nil || !rpc.MayWait(ctx) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshWait)
		defer cancel()
	}
	c.stale = false
	found, err := c.router.directory.Locate(ctx, &api.LocateRequest{Table: c.table, Key: c.key, Limit: routesPerLookup})
	if err != nil && final(err) {
		return err
	}
	if err == nil {
		if route := c.router.routes.store(c.table, found); route != nil && route.holds(c.key) {
			c.route, c.located = route, true
			return nil
		}
		err = errors.New("no shard holds the key")
	}
	if c.route != nil {
		return nil
	}
	const who = "the catalog"
	if ctx.Err() == nil || !strings.HasPrefix(c.cause, who) { // a look-up that the deadline cut short says less than the last
		c.blame(who, err)
	}
	return errAgain
}

// tryReplicas is one round: it tries each replica once, the likely leader first,
// and turns at once to any leader that a replica names.
func (c *call) tryReplicas(ctx context.Context) error {
	queue := []string{*c.route.leader.Load()}
	queue = append(queue, c.route.addresses...)
	tried := make([]string, 0, maxTries)
	for len(queue) > 0 && len(tried) < maxTries && ctx.Err() == nil {
		address := queue[0]
		if queue = queue[1:]; slices.Contains(tried, address) {
			continue
		}
		tried = append(tried, address)
		if !c.router.suspects.cleared(ctx, address) {
			c.blame(address, c.router.pool.WhySuspect(address))
			continue
		}
		var sent bool
		err := rpc.WithRoomToForward(ctx, func(options ...grpc.CallOption) (err error) {
			sent, err = c.try(ctx, address, options)
			return err
		})
		reason := api.ReasonOf(err)
		if err == nil || reason == api.Reason_REASON_NO_SUCH_KEY || reason == api.Reason_REASON_CONDITION_FAILED {
			c.route.ledBy(address)
			return err
		}
		unanswered := reason == api.Reason_REASON_UNSPECIFIED && status.Code(err) != codes.Unimplemented
		if c.write && sent && (unanswered || reason == api.Reason_REASON_OUTCOME_UNKNOWN) {
			if c.blame(address, err); status.Code(err) == codes.DeadlineExceeded {
				c.cause += "; a slow link needs a longer timeout"
			}
			return api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN,
				"unavailable: outcome unknown: the write to table %q may have taken effect, or may yet (%s); read the key before repeating it", c.table, c.cause)
		}
		if final(err) {
			return err
		}
		// A replica that names the leader says less than the leader's own failure.
		if ctx.Err() == nil && api.FailureOf(err).GetLeader() == "" || c.cause == "" {
			c.blame(address, err)
		}
		// The other replicas would receive the whole request only to name the busy node again.
		if c.rest = time.Duration(api.FailureOf(err).GetRetryAfterMs()) * time.Millisecond; c.rest > 0 {
			break
		}
		c.stale = c.stale || reason == api.Reason_REASON_WRONG_NODE
		if hint := api.FailureOf(err).GetLeader(); hint != "" {
			queue = slices.Insert(queue, 0, hint)
			c.router.pool.Reconnect(hint) // it may have just restarted
		}
	}
	return errAgain
}

// try sends the request to one node. If sent is false, no byte of it left.
func (c *call) try(ctx context.Context, address string, options []grpc.CallOption) (sent bool, _ error) {
	tryCtx, cancel := c.router.pool.Watch(ctx, address)
	defer cancel()
	// gRPC fills in the peer only if it opened a stream to it. Its address may still be nil, since
	// that comes from the application's dialer.
	var reached peer.Peer
	var trailer metadata.MD
	options = append(options, grpc.Peer(&reached), grpc.Trailer(&trailer))
	if !c.write {
		var overrun context.CancelCauseFunc
		tryCtx, overrun = context.WithCancelCause(tryCtx)
		defer overrun(nil)
		wait := time.AfterFunc(firstReadWait<<c.overruns, func() { overrun(errOverrun) })
		defer wait.Stop()
		options = append(options, rpc.OnReply(func() { wait.Stop() }))
	}
	signed := c.route.signed.Load()
	err := c.invoke(metadata.AppendToOutgoingContext(tryCtx, SignedTableHeader, *signed), api.NewKVClient(c.router.pool.Conn(address)), options)
	for _, later := range trailer[SignedTableHeader] {
		c.route.signed.CompareAndSwap(signed, &later)
	}
	if err != nil && api.FailureOf(err) == nil {
		switch cause := context.Cause(tryCtx); {
		case errors.Is(cause, errOverrun):
			c.overruns++
			fallthrough
		case errors.Is(cause, rpc.ErrSilent):
			err = status.Error(codes.Unavailable, cause.Error())
		}
		replicas := c.route.addresses
		c.router.pool.PreferRelays(address, func() []string { return replicas })
		c.router.suspects.noteFailure(address, tryCtx.Err() != nil || status.Code(err) == codes.DeadlineExceeded)
	} else {
		c.router.suspects.noteAnswer(address)
	}
	return reached.AuthInfo != nil, err
}

func (c *call) blame(who string, err error) {
	c.cause = fmt.Sprintf("%s: %s", who, strings.TrimPrefix(status.Convert(err).Message(), "unavailable: "))
}

// final reports whether err is an answer that another try would not change.
func final(err error) bool {
	switch api.ReasonOf(err) {
	case api.Reason_REASON_UNAVAILABLE, api.Reason_REASON_NOT_LEADER, api.Reason_REASON_WRONG_NODE, api.Reason_REASON_OUTCOME_UNKNOWN:
		return false
	case api.Reason_REASON_UNSPECIFIED:
		refusals := []codes.Code{codes.PermissionDenied, codes.Unauthenticated, codes.InvalidArgument, codes.ResourceExhausted, codes.Unimplemented}
		return slices.Contains(refusals, status.Code(err))
	default:
		return true
	}
}
