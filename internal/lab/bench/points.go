package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// The figures of the scenarios on recovery points and encryption.
const (
	cpuOverPlain       = "cpu_over_plain"
	secondsOverPlain   = "seconds_over_plain"
	readP99OverPlain   = "read_p99_over_plain"
	rewrittenShare     = "rewritten_share"
	addedOverChanged   = "added_over_changed"
	fullPointCPUPerGB  = "full_point_cpu_seconds_per_gb"
	fullBackupCPUPerGB = "full_backup_cpu_seconds_per_gb"
	plainCPUPerGB      = "plain_cpu_seconds_per_gb"
	storeCopies        = "store_copies"
)

const (
	repositoryName = "repository"
	readingTime    = 10 * time.Second
	parallelWrites = 256
	plainPrefix    = "plain-"
	// rounds is how often each of two restores is repeated, in turn, to compare their medians.
	rounds = 5
)

// addPoints adds the scenarios on recovery points and encryption.
func addPoints(add adder, even, storeBound Scenario) {
	uncapped := Scenario{Nodes: 3, Cores: 8, ShareCores: true, Data: gen.FixedFiles(12, 2*gb, 32*mb, 0)}
	with := func(s Scenario, script func(*run, *api.RestoreRequest) error) Scenario {
		s.script = script
		return s
	}
	add("layers/restore/even", "even, as the last of 100 points that change a tenth of the keys", with(even, (*run).restoreLayers), atMost(floorRatio, 1.10))
	add("layers/restore/store-bound", "store-bound, likewise", with(storeBound, (*run).restoreLayers), atMost(floorRatio, 1.10))
	add("layers/restore/uncapped", "large files with no caps, likewise", with(uncapped, (*run).compareLayers), atMost(cpuOverPlain, 1.3))
	add("layers/after", "uneven reads after that restore", with(uncapped, (*run).compareLayers), atMost(readP99OverPlain, 1.5), atMost(rewrittenShare, 0.01))
	s := with(Scenario{Nodes: 3, Cores: 8, ShareCores: true, Data: even.Data, Store: even.Store, Work: Backup}, (*run).addLayer)
	add("layers/backup", "a point after 1% of the keys of even have changed", s,
		atMost(addedOverChanged, 1.2), atMost(storeCopies, 0.1), atMost(fullPointCPUPerGB, 3))
	addStanding(add)
	addScattered(add)
	addPointShards(add)
	s = with(uncapped, (*run).restoreEncrypted)
	s.Encrypted = true
	add("encrypted", "large files with no caps, encrypted and plain in turn", s, atMost(secondsOverPlain, 1.05), atMost(cpuOverPlain, 1.05))
}

// giveKey has a rig's coordinators start with a new backup key, whose file is gone after remove.
func giveKey(config *rig.Config) (remove func(), _ error) {
	file, err := os.CreateTemp("", "longshore-key-")
	if err != nil {
		return func() {}, err
	}
	launch := config.Launch
	config.Launch = func(p local.Process, command *exec.Cmd) {
		launch(p, command)
		command.Env = append(command.Env, "LONGSHORE_BACKUP_KEY="+file.Name())
	}
	_, err = file.Write(backup.NewKey().FileText())
	return func() { _ = os.Remove(file.Name()) }, errors.Join(err, file.Close())
}

// cpuOf returns the CPU seconds that the cluster spends while do runs.
func (r *run) cpuOf(do func() error) (float64, error) {
	before := r.readUsage()
	err := do()
	return between(before, r.readUsage(), r.Cluster.Processes()).cpu, err
}

func (r *run) submitPoint(ctx context.Context) (*api.Job, error) {
	return r.Admin.Backup(ctx, &api.BackupRequest{Url: r.UploadURL(repositoryName), Repository: true})
}

func (r *run) addPoint() (*api.Job, error) { return r.follow(r.ctx, r.submitPoint, func(*api.Job) {}) }

// beginRepository restores the scenario's data with no caps, and measures a plain backup of it and a first point.
func (r *run) beginRepository() error {
	r.options.Logf("Restoring the tables, and taking a backup and a full point, untimed.")
	r.Store.SetCaps(0, 0)
	if err := r.restoreUntimed(&api.RestoreRequest{Url: r.backup.URL}); err != nil {
		return err
	}
	const name = "plain"
	copying, err := r.cpuOf(func() error { return r.backUpUntimed(&api.BackupRequest{Url: r.UploadURL(name)}) })
	if err := cmp.Or(err, os.RemoveAll(r.UploadDir(name))); err != nil {
		return err
	}
	r.set(fullBackupCPUPerGB, copying*gb/float64(r.Bytes))
	copying, err = r.cpuOf(func() error { _, err := r.addPoint(); return err })
	r.set(fullPointCPUPerGB, copying*gb/float64(r.Bytes))
	return err
}

func (r *run) backUpUntimed(request *api.BackupRequest) error {
	_, err := r.follow(r.ctx, func(ctx context.Context) (*api.Job, error) { return r.Admin.Backup(ctx, request) }, func(*api.Job) {})
	return err
}

// dropCopy drops the tables that were restored with a prefix.
func (r *run) dropCopy(prefix string) (err error) {
	for t := 0; t < int(r.Tables) && err == nil; t++ {
		_, err = r.Admin.ChangeTable(r.ctx, &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Name: prefix + r.backup.Dataset.TableName(t)})
	}
	parallel.Sleep(r.ctx, 2*time.Second) // for the nodes to delete them
	return err
}

func median(all []float64) float64 { return slices.Sorted(slices.Values(all))[len(all)/2] }

// pairAt returns a function that finds a pair's table and number from its position among all, and their count.
func pairAt(d *gen.Dataset) (func(position int64) (table int, n int64), int64) {
	starts := []int64{0}
	for t := range d.Tables {
		starts = append(starts, starts[t]+d.Keys(t))
	}
	return func(position int64) (int, int64) {
		next, _ := slices.BinarySearch(starts, position+1)
		return next - 1, position - starts[next-1]
	}, starts[d.Tables]
}

// changer returns a function that makes a write to the pair at a position: eight in ten are updates, one is an insert and one a deletion.
func (r *run) changer(random *rand.Rand) func(position int64) func(context.Context) error {
	d := r.backup.Dataset
	locate, _ := pairAt(d)
	return func(position int64) func(context.Context) error {
		t, n := locate(position)
		key, _ := d.Pair(t, n)
		_, value := d.Pair(t, random.Int64())
		switch random.IntN(10) {
		case 0:
			return func(ctx context.Context) error { return r.Client.Delete(ctx, d.TableName(t), key) }
		case 1:
			key = append(key, '+')
		}
		return func(ctx context.Context) error { return r.Client.Put(ctx, d.TableName(t), key, value) }
	}
}

// change writes to a share of the keys, chosen uniformly.
func (r *run) change(share float64, random *rand.Rand) error {
	_, pairs := pairAt(r.backup.Dataset)
	writes, ctx := errgroup.WithContext(r.ctx)
	writes.SetLimit(parallelWrites)
	for i, next := 0, r.changer(random); i < int(share*float64(pairs)); i++ {
		write := next(random.Int64N(pairs))
		writes.Go(func() error { return write(ctx) })
	}
	return writes.Wait()
}

// addLayer times one point after 1% of the keys have changed.
func (r *run) addLayer(*api.RestoreRequest) error {
	const share = 0.01
	err := r.beginRepository()
	if err := cmp.Or(err, r.change(share, rand.New(rand.NewPCG(r.Seed, 2)))); err != nil {
		return err
	}
	err = r.timeJob(func(ctx context.Context, each func(*api.Job)) (*api.Job, error) {
		job, err := r.follow(ctx, r.submitPoint, each)
		r.set(addedOverChanged, float64(job.GetAddedBytes())/(share*float64(r.Bytes)))
		return job, err
	})
	if err == nil {
		r.note(cmp.Or(r.restoreUntimed(&api.RestoreRequest{Url: r.UploadURL(repositoryName), Prefix: copyPrefix}), r.compareCopy()))
	}
	return err
}

// restoreLayers times a restore of the last of 100 points, which a standing backup adds when it is asked to.
func (r *run) restoreLayers(request *api.RestoreRequest) error {
	const points, share = 100, 0.1
	err := r.beginRepository()
	var standing *api.Job
	if err == nil {
		standing, err = r.standBy(365 * 24 * time.Hour)
	}
	r.options.Logf("Changing the tables and adding %d points, untimed.", points)
	var last *api.Job
	var added int64
	for n, random := 0, rand.New(rand.NewPCG(r.Seed, 2)); n < points && err == nil; n++ {
		if err = r.change(share/points, random); err == nil {
			last, err = r.addPoint()
			added += last.GetAddedBytes()
		}
	}
	if err = cmp.Or(err, r.cancelJob(standing.GetId())); err != nil {
		return err
	}
	r.set(addedOverChanged, float64(added)/(share*float64(r.Bytes)))
	r.set(lastPointSeconds, last.Seconds)
	if r.Bytes = last.Bytes; r.FloorSeconds != nil {
		*r.FloorSeconds = r.scenario.Floor(r.Bytes).Seconds()
	}
	r.Store.SetCaps(r.scenario.Store.Bandwidth, r.scenario.Store.Requests)
	request.Url, request.Prefix = r.UploadURL(repositoryName), copyPrefix
	if err := r.timeJob(r.task(request)); err != nil || len(r.Problems) > 0 {
		return err
	}
	if err = r.liftCaps(); err == nil {
		r.note(r.compareCopy())
	}
	return err
}

// compareLayers is restoreLayers, and then compares such restores, and reads after them, with plain ones.
func (r *run) compareLayers(request *api.RestoreRequest) error {
	sizes := map[string]int64{plainPrefix: r.Bytes}
	if err := r.restoreLayers(request); err != nil || len(r.Problems) > 0 {
		return err
	}
	r.options.Logf("Restoring the plain backup and the last point in turn.")
	sizes[copyPrefix] = r.Bytes
	requests := []*api.RestoreRequest{{Url: r.backup.URL, Prefix: plainPrefix}, {Url: request.Url, Prefix: copyPrefix}}
	cpu := map[string][]float64{}
	for n := range 2 * rounds {
		next := requests[n%2]
		if n > 0 {
			if err := r.dropCopy(next.Prefix); err != nil {
				return err
			}
		}
		spent, err := r.cpuOf(func() error { return r.restoreUntimed(proto.CloneOf(next)) })
		if err != nil {
			return err
		}
		cpu[next.Prefix] = append(cpu[next.Prefix], spent*gb/float64(replicas*sizes[next.Prefix]))
	}
	r.set(plainCPUPerGB, median(cpu[plainPrefix]))
	r.set(cpuOverPlain, median(cpu[copyPrefix])/median(cpu[plainPrefix]))

	r.options.Logf("Reading from both.")
	before := r.readUsage()
	p99, err := r.readUnevenly(plainPrefix, copyPrefix)
	if err == nil {
		r.set("plain_read_p99_ms", 1000*p99[0])
		r.set(readP99OverPlain, p99[1]/p99[0])
		r.set(rewrittenShare, between(before, r.readUsage(), r.Cluster.Nodes()).written/float64(replicas*r.Bytes))
	}
	return err
}

// readUnevenly gets keys by Zipf's law, one at a time, and returns the p99 in seconds for the tables with each prefix.
// The prefixes take turns, so that whatever else slows the machine slows them alike.
func (r *run) readUnevenly(prefixes ...string) (p99 []float64, _ error) {
	d := r.backup.Dataset
	locate, pairs := pairAt(d)
	ranks := rand.NewZipf(rand.New(rand.NewPCG(r.Seed, 3)), 1.01, 1, uint64(pairs-1))
	took := make([][]float64, len(prefixes))
	for start := time.Now(); time.Since(start) < readingTime; {
		t, n := locate(rand.New(rand.NewPCG(ranks.Uint64(), 0)).Int64N(pairs))
		key, _ := d.Pair(t, n)
		for i, prefix := range prefixes {
			began := time.Now()
			if _, err := r.Client.Get(r.ctx, prefix+d.TableName(t), key); err != nil && !errors.Is(err, client.ErrNoSuchKey) {
				return nil, err
			}
			took[i] = append(took[i], time.Since(began).Seconds())
		}
	}
	for _, seconds := range took {
		slices.Sort(seconds)
		p99 = append(p99, seconds[len(seconds)*99/100])
	}
	return p99, nil
}

// compareCopy fails unless each table and its copy have the same totals, on every replica.
func (r *run) compareCopy() error {
	r.options.Logf("Comparing the restored tables with the live ones.")
	totals := map[bool]map[string]backup.Totals{false: {}, true: {}}
	var problems error
	stream, err := r.Admin.Verify(r.ctx, &api.VerifyRequest{})
	if err == nil {
		err = rpc.Receive(stream, func(page *api.VerifyResponse) {
			for _, t := range page.Tables {
				name, copied := strings.CutPrefix(t.Name, copyPrefix)
				if totals[copied][name] = (backup.Totals{Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum}); t.Problem != "" {
					problems = fmt.Errorf("table %s: %s", t.Name, t.Problem)
				}
			}
		})
	}
	if err = cmp.Or(err, problems); err == nil && (int64(len(totals[true])) != r.Tables || !maps.Equal(totals[true], totals[false])) {
		return errors.New("the restored tables differ from those that were backed up")
	}
	return err
}

// restoreEncrypted backs the data up with and without the key, and compares the medians of five restores of each.
func (r *run) restoreEncrypted(*api.RestoreRequest) error {
	err := r.restoreUntimed(&api.RestoreRequest{Url: r.backup.URL, Plaintext: true})
	seconds, cpu := map[bool][]float64{}, map[bool][]float64{}
	for n := 0; n < 2*rounds && err == nil && len(r.Problems) == 0; n++ {
		plain := n%2 == 0
		url := r.UploadURL(fmt.Sprint("plain-", plain))
		if n < 2 {
			err = r.backUpUntimed(&api.BackupRequest{Url: url, Tables: []string{"table-*"}, Plaintext: plain})
		}
		if n > 0 && err == nil {
			err = r.dropCopy(copyPrefix)
		}
		if err == nil {
			err = r.timeJob(r.task(&api.RestoreRequest{Url: url, Prefix: copyPrefix, Plaintext: plain}))
			seconds[plain], cpu[plain] = append(seconds[plain], r.Seconds), append(cpu[plain], r.CPUSecondsPerGB)
		}
	}
	if err != nil || len(r.Problems) > 0 {
		return err
	}
	r.set(plainCPUPerGB, median(cpu[true]))
	r.set(secondsOverPlain, median(seconds[false])/median(seconds[true]))
	r.set(cpuOverPlain, median(cpu[false])/median(cpu[true]))
	r.note(r.compareCopy())
	return nil
}
