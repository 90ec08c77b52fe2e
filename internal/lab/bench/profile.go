package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/process/local"
)

const leastProfileSeconds = 5

// profile starts a CPU profile and an execution trace, over the first half of the floor, and then a heap profile, of the
// leading coordinator and of a node that no fault will hit. wait returns once they are saved.
func (r *run) profile(nodes *api.ListNodesResponse) (wait func() error) {
	var group errgroup.Group
	if r.options.Profiles == "" {
		return group.Wait
	}
	length := fmt.Sprintf("?seconds=%.0f", max(r.scenario.healthyFloor(r.Bytes)/2, leastProfileSeconds))
	for _, p := range r.Cluster.Processes() {
		if p.Name != leader(nodes).GetName() && p.Name != r.victims[len(r.victims)-1] {
			continue
		}
		base := filepath.Join(r.options.Profiles, strings.ReplaceAll(r.Scenario, "/", "-")+"."+p.Role)
		group.Go(func() error {
			return errors.Join(r.saveProfile(r.ctx, p, "profile"+length, base+".cpu.pprof"), r.saveProfile(r.ctx, p, "heap", base+".heap.pprof"))
		})
		group.Go(func() error { return r.saveProfile(r.ctx, p, "trace"+length, base+".trace") })
	}
	return group.Wait
}

// profileStage starts CPU profiles of the coordinators and a few nodes, each as soon as it answers. wait returns once they are
// saved. A process that is away leaves none.
func (r *run) profileStage(stage string, lasts time.Duration) (wait func()) {
	const nodes = 9
	var saves sync.WaitGroup
	if r.options.Profiles == "" {
		return saves.Wait
	}
	for _, p := range slices.Concat(r.Cluster.Coordinators(), r.Cluster.Nodes()[:min(nodes, len(r.Cluster.Nodes()))]) {
		saves.Go(func() {
			path := filepath.Join(r.options.Profiles, stage, p.Name+".cpu.pprof")
			ctx, cancel := context.WithTimeout(r.ctx, lasts+restartWatch)
			defer cancel()
			for end := time.Now().Add(lasts); time.Now().Before(end) && parallel.Sleep(ctx, pollInterval); {
				if r.saveProfile(ctx, p, fmt.Sprintf("profile?seconds=%.0f", lasts.Seconds()), path) == nil {
					return
				}
			}
		})
	}
	return saves.Wait
}

func (r *run) saveProfile(ctx context.Context, p local.Process, kind, path string) error {
	data, err := r.debug(ctx, http.MethodGet, p, "pprof/"+kind)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o666)
}

// debug calls one of a process's /debug/ handlers.
func (r *run) debug(ctx context.Context, method string, p local.Process, path string) ([]byte, error) {
	return r.call(ctx, method, p, "/debug/"+path)
}

// call sends a process an HTTP request, past its link's cap.
func (r *run) call(ctx context.Context, method string, p local.Process, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+p.Listen+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := r.Pool.HTTP().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s with %s", p.Name, path, response.Status)
	}
	return io.ReadAll(response.Body)
}
