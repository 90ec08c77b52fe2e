package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// revokeWait is how long Revoke waits for every process to refuse the name.
const revokeWait = 10 * time.Second

// Revoke implements api.AdminServer.
func (c *coordinator) Revoke(ctx context.Context, r *api.RevokeRequest) (*api.RevokeResponse, error) {
	if err := trust.CheckName(r.Name); err != nil {
		return nil, invalid(err)
	}
	by := rpc.Caller(ctx).Name
	if slices.Contains(rpc.Caller(ctx).Names(), r.Name) {
		return nil, refusal(fmt.Errorf("%q are the credentials in use; revoke them with another operator's, so that one is left", by))
	}
	r.Token = jobs.TokenOrNew(r.Token)
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := once(ctx, l, r, func() (*api.RevokeResponse, error) {
		return &api.RevokeResponse{AskedAll: true}, l.host.ChangeOnce(r, func() ([]*pb.Command, error) {
			if err := l.checkProcessRevocation(ctx, r); err != nil {
				return nil, err
			}
			known := r.Force || r.Name == trust.SharedName || l.hasBeenSeen(ctx, r.Name)
			defer l.rlock()()
			added := l.view.NewRevocations([]*api.Revocation{{Name: r.Name, RevokedBy: by, RevokedUnixMs: time.Now().UnixMilli()}})
			if len(added) > 0 && !known {
				return nil, fmt.Errorf("nothing was revoked, since no running process has seen credentials named %q; "+
					"check the name with `longshore cert show --cluster THEIR-FOLDER`, and if it is right, pass --force", r.Name)
			}
			if len(added) > 0 && len(l.view.Revocations()) >= catalog.MaxRevocations {
				return nil, catalog.ErrManyRevocations
			}
			return []*pb.Command{catalog.Revoke(added)}, nil
		})
	})
	if err != nil {
		return nil, err
	}
	reply.WaitingFor = failing(ctx, c.members(), revokeWait, func(ctx context.Context, m member) bool { return c.awaitRefusal(ctx, m, r.Name) })
	return reply, nil
}

// checkProcessRevocation refuses a revocation of processes' credentials that would not hold, or would stop more than the operator means to.
func (c *coordinator) checkProcessRevocation(ctx context.Context, r *api.RevokeRequest) error {
	members, shared := c.members(), r.Name == trust.SharedName
	ofMember := slices.ContainsFunc(members, func(m member) bool { return m.name == trust.ProcessOf(r.Name) })
	if (shared || ofMember) && c.versions.InUse() < process.ProcessRevocationsVersion {
		return errors.New("nothing was revoked, since the earlier release cannot refuse a node's or coordinator's credentials; first run `longshore upgrade finish`")
	}
	if shared && !r.Force && !c.revoked().Has(r.Name) {
		if users := c.usersOfShared(ctx); len(users) > 0 {
			return fmt.Errorf("nothing was revoked, since these processes have yet to show credentials of their own: %s; "+
				"restart each with a folder from `longshore cert issue --name`, or pass --force to shut them out", units.Some(users))
		}
	}
	if r.Name == c.Folder.Name {
		return fmt.Errorf("nothing was revoked, since %s leads the catalog with the credentials %q; first stop it, or restart it with others", c.Name, r.Name)
	}
	seats := slices.DeleteFunc(slices.Clone(c.quorum.Seated()), func(s *quorumpb.Seat) bool { return s.Name == c.Name })
	uses := func(s *quorumpb.Seat) bool { return c.pool.Credentials(s.Address).Name == r.Name }
	if shared || !slices.ContainsFunc(seats, uses) {
		return nil
	}
	left := 1
	for _, s := range seats {
		if !uses(s) && c.revokedNote(s.Address) == "" && slices.ContainsFunc(c.quorum.Answering(), func(a *quorumpb.Seat) bool { return a.Name == s.Name }) {
			left++
		}
	}
	if 2*left <= len(seats)+1 {
		return fmt.Errorf("nothing was revoked, since the catalog would stop without the coordinator that uses %q; "+
			"first restart it with others, or start the other coordinators, with new credentials if theirs are revoked", r.Name)
	}
	return nil
}

// usersOfShared names the processes that do not show credentials of their own.
func (c *coordinator) usersOfShared(ctx context.Context) []string {
	return failing(ctx, c.members(), silence, func(ctx context.Context, m member) bool {
		_, err := c.pool.Identify(ctx, m.address)
		return err == nil && c.pool.Credentials(m.address).Name != trust.SharedName
	})
}

// memberCredentials implements jobs.Host.MemberCredentials. A process that has stopped counts with the credentials that it last showed.
func (c *coordinator) memberCredentials(ctx context.Context, names access.Revoked) (used, doubtful []string) {
	passFor := map[string][]string{} // by process, or under trust.SharedName for all
	for _, one := range names.List() {
		passFor[trust.ProcessOf(one.Name)] = append(passFor[trust.ProcessOf(one.Name)], one.Name)
	}
	mayUse := func(m member) []string { return slices.Concat(passFor[m.name], passFor[trust.SharedName]) }
	members := slices.DeleteFunc(c.members(), func(m member) bool { return len(mayUse(m)) == 0 })
	failing(ctx, members, silence, func(ctx context.Context, m member) bool {
		_, err := c.pool.Identify(ctx, m.address) // which notes the credentials
		return err == nil
	})
	for _, m := range members {
		if shown := c.pool.Credentials(m.address).Name; shown != trust.SharedName && trust.ProcessOf(shown) != m.name {
			doubtful = append(doubtful, mayUse(m)...)
		} else if names.Has(shown) {
			used = append(used, shown)
		}
	}
	slices.Sort(used)
	slices.Sort(doubtful)
	return slices.Compact(used), slices.Compact(doubtful)
}

// checkUpgradeShutsNobodyOut fails if the fifth release has recorded a revocation of credentials that processes still use.
func (l *leader) checkUpgradeShutsNobodyOut(ctx context.Context) error {
	if !l.revocations.Own().Has(trust.SharedName) {
		return nil
	}
	if users := l.usersOfShared(ctx); len(users) > 0 {
		return fmt.Errorf("the upgrade is not finished, since it would put the revocation of %s into force, and these processes have yet to show credentials of their own: %s; "+
			"restart each with a folder from `longshore cert issue --name`", trust.SharedName, units.Some(users))
	}
	return nil
}

// revokedNote says that the process at an address is refused for its credentials, or returns "".
func (c *coordinator) revokedNote(address string) string {
	if name := c.pool.Credentials(address).Name; name != "" && c.revoked().Has(name) {
		return fmt.Sprintf("its credentials, %q, are revoked; start it with new ones, under another name", name)
	}
	return ""
}

// revokedCoordinatorsNote names the coordinators that look absent because they are revoked, if there are any.
func (c *coordinator) revokedCoordinatorsNote() (notes *string) {
	for _, s := range c.quorum.Seated() {
		if note := c.revokedNote(s.Address); note != "" {
			notes = bothNotes(notes, new(s.Name+" is refused: "+note))
		}
	}
	return notes
}

// awaitRefusal reports whether a process comes to refuse a name before ctx ends, or is itself shut out.
func (c *coordinator) awaitRefusal(ctx context.Context, m member, name string) bool {
	for {
		known, _ := pb.NewRevocationsClient(c.pool.Conn(m.address)).Known(ctx, &pb.KnownRevocationsRequest{Name: name}) // it is asked again
		if slices.ContainsFunc(known.GetRevocations(), func(r *api.Revocation) bool { return r.Name == name }) || c.revoked().Has(c.pool.Credentials(m.address).Name) {
			return true
		}
		if !parallel.Sleep(ctx, beat/4) {
			return false
		}
	}
}

// hasBeenSeen reports whether a live process says that credentials of the given name have connected to it.
func (c *coordinator) hasBeenSeen(ctx context.Context, name string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var seen atomic.Bool
	failing(ctx, c.members(), silence, func(ctx context.Context, m member) bool {
		reply, err := pb.NewRevocationsClient(c.pool.Conn(m.address)).Seen(ctx, &pb.SeenNameRequest{Name: name})
		if len(reply.GetNames()) > 0 {
			seen.Store(true)
			cancel()
		}
		return err == nil
	})
	return seen.Load()
}

// A member is a node or a coordinator.
type member struct {
	name, address string
	disk          uint64
}

func (c *coordinator) members() []member {
	members := c.knownNodes()
	for _, seat := range c.quorum.Seated() {
		members = append(members, member{seat.Name, seat.Address, seat.Disk})
	}
	return members
}

// failing runs a check on all the members at once, for at most limit, and names those for which it reports false.
func failing(ctx context.Context, members []member, limit time.Duration, check func(context.Context, member) bool) []string {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	names := make([]string, len(members))
	var checks parallel.Tasks
	for i, m := range members {
		checks.Go(func() {
			if !check(ctx, m) {
				names[i] = m.name
			}
		})
	}
	checks.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// ListRevocations implements api.AdminServer.
func (c *coordinator) ListRevocations(ctx context.Context, _ *api.ListRevocationsRequest) (*api.ListRevocationsResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	defer l.rlock()()
	return &api.ListRevocationsResponse{Revocations: l.view.Revocations()}, nil
}

// adoptRevocations commits those that a node has stored and the catalog lacks, as it may after a forced recovery.
// The node need not be admitted: those that such a recovery shuts out are the likeliest to know more.
func (l *leader) adoptRevocations(h *pb.Hello) error {
	var lost []*api.Revocation
	var foreign bool
	l.read(func() { lost, foreign = l.view.NewRevocations(h.GetRevocations()), h.GetCluster() != l.view.Cluster() })
	if len(lost) == 0 || foreign {
		return nil
	}
	return l.propose(catalog.Revoke(lost))
}

func (c *coordinator) otherCoordinators() []string {
	return slices.DeleteFunc(slices.Clone(c.Folder.Coordinators), func(address string) bool { return address == c.Advertise })
}
