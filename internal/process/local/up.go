package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	// A start may fail because a process that was just killed still holds its port or data.
	maxStarts    = 3
	parallelism  = 32
	roundPause   = 50 * time.Millisecond
	roundTimeout = 3 * time.Second
	// tellAfter is how long Up waits before it says what for, and between saying so.
	tellAfter = 5 * time.Second
)

// member is what Up knows of one process.
type member struct {
	Process
	empty   bool // it had no data, so it will join even under a retired name
	taken   bool // another program has its port
	starts  int
	answers bool // this run of it has answered a health check
	failed  bool // it exited after every start
	removed bool // the cluster has retired it
}

// retired reports whether the leading coordinator's list, which is nil if none leads, shows that m has left the cluster.
func (m *member) retired(listed map[string]*api.Node) bool {
	node := listed[m.Advertise]
	return node.GetState() == api.NodeGone || listed != nil && node == nil && m.Role == Coordinator
}

// Up starts the processes that are not running. It returns once each answers and the leading
// coordinator counts it as live, apart from those that the cluster has retired. If that fails, or ctx
// ends first, the processes that did start are left running. It leaves none started if the port of one
// that is not retired is taken.
func (c *Cluster) Up(ctx context.Context) error {
	_, err := c.UpAloud(ctx, func(string) {})
	return err
}

// UpAloud is Up for a person. Every few seconds it says what it waits for, and it returns the
// processes that are no longer part of the cluster.
func (c *Cluster) UpAloud(ctx context.Context, tell func(waitsFor string)) (removed []Process, _ error) {
	folder, err := trust.Load(c.dir)
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(folder, nil)
	defer pool.Close()
	admin := api.NewAdminClient(rpc.NewLeader(pool, folder.Coordinators))

	members := make([]*member, len(c.processes))
	for i, p := range c.processes {
		members[i] = &member{Process: p, empty: c.hasNoData(p)}
	}
	release, err := c.takePorts(ctx, members)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := c.checkTaken(ctx, members, admin, pool.HTTP()); err != nil {
		return nil, err
	}
	waitsFor := "the processes to start"
	for told := time.Now(); ; {
		if err := forEach(members, c.keepRunning); err != nil {
			return nil, err
		}
		waiting, err := c.look(ctx, members, admin, pool.HTTP())
		if err == nil && waiting == "" {
			if err = c.foundIfBlank(ctx, members, admin, folder); status.Code(err) == codes.Unavailable {
				waiting, err = fmt.Sprintf("the cluster to be founded (%s)", status.Convert(err).Message()), nil
			}
		}
		switch {
		case err != nil:
			return nil, err
		case waiting == "":
			return removedOf(members), nil
		case ctx.Err() == nil: // a look that was cut short knows less than the one before
			waitsFor = waiting
		}
		if !parallel.Sleep(ctx, roundPause) {
			return nil, fmt.Errorf("the cluster is not ready (%w): still waiting for %s. The processes are left running; see their logs in %s",
				ctx.Err(), waitsFor, c.dir)
		}
		if time.Since(told) >= tellAfter {
			tell(waitsFor)
			told = time.Now()
		}
	}
}

func (c *Cluster) hasNoData(p Process) bool {
	files, _ := os.ReadDir(c.DataDir(p.Name)) // A missing folder is an empty one.
	return len(files) == 0
}

// foundIfBlank founds the cluster if it has no catalog, and enough nodes for one. It refuses if a process
// that was not started has data, or if the folder has had a cluster.
func (c *Cluster) foundIfBlank(ctx context.Context, members []*member, admin api.AdminClient, folder *trust.Folder) error {
	listed, err := admin.ListNodes(ctx, &api.ListNodesRequest{})
	switch {
	case err != nil:
		return err
	case listed.Founded() && (folder.IsNew() || c.options.FoundAgain != ""):
		return folder.RecordFounded()
	case listed.Founded() || len(c.Nodes()) < 2:
		return nil
	}
	l, err := readLayout(c.dir)
	if err != nil {
		return err
	}
	for _, p := range l.Processes[len(members):] {
		if !c.hasNoData(p) {
			return fmt.Errorf("the coordinators have no catalog, and %s has data but was not started; "+
				"start every node, and run `longshore recover --catalog`", p.Name)
		}
	}
	if err := folder.CheckMayFound(c.options.FoundAgain); err != nil {
		return fmt.Errorf("the processes are started, but are empty, and no cluster was founded: %w", err)
	}
	reply, err := admin.Bootstrap(ctx, &api.BootstrapRequest{})
	switch {
	case err != nil:
		return err
	case len(reply.WaitingFor) > 0:
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "%s must store its id", units.Some(reply.WaitingFor))
	}
	return folder.RecordFounded()
}

// look says what Up still waits for, if anything, or fails if waiting is useless.
func (c *Cluster) look(ctx context.Context, members []*member, admin api.AdminClient, client *http.Client) (waitsFor string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var listed map[string]*api.Node
	var listing errgroup.Group
	listing.Go(func() (err error) {
		listed, err = listNodes(ctx, admin)
		return err
	})
	_ = forEach(members, func(m *member) error {
		m.answers = m.answers || !m.taken && healthStatus(ctx, client, m.Listen) == http.StatusOK
		return nil
	})
	leaderless := listing.Wait()
	waiting, err := c.unready(members, listed)
	switch {
	case err != nil:
		return "", err
	case status.Code(leaderless) == codes.PermissionDenied:
		return "", fmt.Errorf("the processes have been started, but cannot be asked whether they are ready: %w", leaderless)
	case leaderless != nil:
		waiting = append([]string{"a leading coordinator"}, waiting...)
		return fmt.Sprintf("%s (%s)", units.Some(waiting), status.Convert(leaderless).Message()), nil
	case len(waiting) > 0:
		return fmt.Sprintf("%s (the log of %s ends with: %s)", units.Some(waiting), waiting[0], lastLine(c.LogFile(waiting[0]))), nil
	}
	return "", nil
}

func removedOf(members []*member) (removed []Process) {
	for _, m := range members {
		if m.removed {
			removed = append(removed, m.Process)
		}
	}
	return removed
}

func forEach(members []*member, do func(*member) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, m := range members {
		group.Go(func() error { return do(m) })
	}
	return group.Wait()
}

func (c *Cluster) keepRunning(m *member) error {
	if m.starts == maxStarts || m.taken {
		pid, err := c.Pid(m.Name)
		m.failed = pid == 0
		return err
	}
	started, err := c.start(m.Process)
	if started {
		m.starts++
		m.answers = false
	}
	return err
}

// listNodes returns the leading coordinator's view by address.
func listNodes(ctx context.Context, admin api.AdminClient) (map[string]*api.Node, error) {
	reply, err := admin.ListNodes(ctx, &api.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	listed := make(map[string]*api.Node, len(reply.Nodes))
	for _, node := range reply.Nodes {
		listed[node.Address] = node
	}
	return listed, nil
}

// healthStatus returns the status of a health check, or zero if no process of this cluster answers.
func healthStatus(ctx context.Context, client *http.Client, address string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/healthz", nil)
	if err != nil {
		return 0
	}
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// unready names the processes that are not ready. listed is nil if no coordinator leads.
func (c *Cluster) unready(members []*member, listed map[string]*api.Node) (waiting []string, err error) {
	for _, m := range members {
		node := listed[m.Advertise]
		switch m.removed = m.taken || m.retired(listed) && (!m.empty || m.failed); {
		case m.removed:
		case m.failed && (listed != nil || m.Role == Coordinator):
			return nil, fmt.Errorf("%s exits as soon as it starts; %s ends with: %s", m.Name, c.LogFile(m.Name), lastLine(c.LogFile(m.Name)))
		case m.failed || !m.answers || (listed != nil && !node.GetLive()):
			waiting = append(waiting, m.Name)
		}
	}
	return waiting, nil
}

func lastLine(path string) string {
	const most = 1000
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-most, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
