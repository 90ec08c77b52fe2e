package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// shardSize is the least that restores take, so that little data makes many shards.
const shardSize = 1 << 20

// A job is one restore of a generated backup.
type job struct {
	request *api.RestoreRequest
	backup  *backup.Backup
	tables  []*table // largest first
	// submitted is closed once the job exists.
	submitted chan struct{}
}

// under returns the URL of a folder of the run's in a store.
func (w *Workload) under(store, name string) string {
	u, _ := url.Parse(store) // Store URLs have been normalized.
	return u.JoinPath(w.prefix + name).String()
}

func (w *Workload) withStore(ctx context.Context, name string, use func(objstore.RetryingStore) error) error {
	store, err := objstore.Open(ctx, w.under(w.config.LocalStore, name), objstore.Options{})
	if err != nil {
		return err
	}
	return errors.Join(use(objstore.Retrying(store)), store.Close())
}

func (w *Workload) generate(ctx context.Context) (err error) {
	scale := max(w.config.Scale, 1)
	if w.live, err = w.newJob(ctx, "live", gen.Config{Tables: 8, Files: 16, Bytes: w.sized(6 << 20), Seed: w.random.Uint64()}, 0); err != nil {
		return err
	}
	tables := 10 + w.random.IntN(60)
	main := gen.Config{Tables: tables, Files: int64(tables) + 40*scale, Bytes: w.sized(20 << 20 * scale), UniformTables: w.random.IntN(3) == 0}
	main.Seed = w.random.Uint64()
	if w.main, err = w.newJob(ctx, "main", w.grouped(main), w.config.Duration*3/4); err != nil {
		return err
	}
	if w.config.Unlimited {
		w.main.request.RateLimit = 0
	}
	if largest := w.main.tables[0]; w.config.First {
		w.main.request.First = []string{largest.data.TableName(largest.index)}
	}
	if w.plan.Churn {
		// A large table and a small one, which share their shards' fate with others.
		chosen := []*table{w.live.tables[1], w.live.tables[6]}
		w.live.tables = slices.DeleteFunc(w.live.tables, func(t *table) bool { return slices.Contains(chosen, t) })
		w.churned = []*table{{name: chosen[0].name}, {name: chosen[1].name}, {name: w.prefix + "created"}}
		w.record.Add(history.Event{Op: history.Churn, Tables: names(w.churned), Count: int64(len(chosen))})
	}
	w.tables = slices.Concat(w.live.tables, w.main.tables)
	if w.plan.Cancel {
		doomed := gen.Config{Tables: 12, Files: 24, Bytes: w.sized(6 << 20), UniformTables: true, Seed: w.random.Uint64()}
		if w.doomed, err = w.newJob(ctx, "doomed", w.grouped(doomed), w.config.Duration/2); err != nil {
			return err
		}
		w.tables = append(w.tables, w.doomed.tables...)
	}
	if w.config.Tiny {
		// Files of 10 kB, in tables that span shards and tables that share them. It draws nothing
		// from w.random, which leaves the rest of the run as it would be without.
		tiny := gen.Config{Tables: 12, Files: w.sized(1000), Bytes: w.sized(10 << 20), Seed: w.config.Seed}
		if w.tiny, err = w.newJob(ctx, "tiny", tiny, w.config.Duration*3/4); err != nil {
			return err
		}
		if w.config.Unlimited {
			w.tiny.request.RateLimit = 0
		}
		w.tables = append(w.tables, w.tiny.tables...)
	}
	return nil
}

// newJob writes a backup. Its restore is paced to last about as long as given, if that is not zero.
func (w *Workload) newJob(ctx context.Context, name string, config gen.Config, lasts time.Duration) (*job, error) {
	data, err := gen.New(config)
	if err != nil {
		return nil, err
	}
	j := &job{submitted: make(chan struct{}), request: &api.RestoreRequest{
		Url: w.under(w.config.Store, name), Id: w.prefix + name, Prefix: w.prefix + name + "/",
		ShardSize: shardSize, Source: w.plan.Source, ReadyCopies: w.config.ReadyCopies, Token: rand.Uint64(),
	}}
	if config.TenantTables > 0 {
		j.request.GroupBy = gen.TenantSeparator
	}
	if copies := 3.0; lasts > 0 {
		if w.plan.Source != api.Source_SOURCE_STORE {
			copies = 1
		}
		j.request.RateLimit = int64(copies * float64(config.Bytes) / lasts.Seconds())
	}
	for i := range config.Tables {
		t := &table{name: j.request.Prefix + data.TableName(i), data: data, index: i}
		for key, value := range data.Pairs(i) {
			t.totals.AddPair(key, value)
		}
		j.tables = append(j.tables, t)
	}
	slices.SortStableFunc(j.tables, func(a, b *table) int { return cmp.Compare(b.size(), a.size()) })
	for i, t := range j.tables {
		t.readOnly = i%4 == 3
	}
	return j, w.withStore(ctx, name, func(store objstore.RetryingStore) (err error) {
		j.backup, err = data.Write(ctx, store, gen.Whole, nil)
		return err
	})
}

func names(tables []*table) (list []string) {
	for _, t := range tables {
		list = append(list, t.name)
	}
	return list
}

// RetryCommand repeats a command until it succeeds. A refusal is final for its token, so the next try has a new one.
func RetryCommand(ctx context.Context, token *uint64, try func() error) error {
	return Retry(ctx, func() error {
		err := try()
		switch api.ReasonOf(err) {
		case api.Reason_REASON_REFUSED, api.Reason_REASON_GAVE_UP, api.Reason_REASON_FROZEN, api.Reason_REASON_BEING_RESTORED:
			*token = rand.Uint64()
		default:
		}
		return err
	})
}

// submit repeats a restore until it is accepted. A fault may get it refused, which changes nothing.
func (w *Workload) submit(ctx context.Context, j *job) error {
	e := history.Event{Op: history.Submit, Call: w.record.Now(), Job: j.request.Id, Tables: names(j.tables), Diff: j.groups(), Outcome: history.OK}
	err := RetryCommand(ctx, &j.request.Token, func() error {
		reply, err := w.Admin.Restore(ctx, j.request)
		if e.Value = reply.GetJob().GetId(); err != nil {
			w.record.Addf(history.Note, "submit %s: %v", e.Job, err)
		}
		// A new job that insists on every node's path to the store is rightly refused. One that has begun must go on.
		if api.ReasonOf(err) == api.Reason_REASON_REFUSED && w.StorePathBroken.Load() && strings.Contains(err.Error(), "cannot read the backup") &&
			j.request.Source == api.Source_SOURCE_STORE {
			j.request.Source = api.Source_SOURCE_AUTO
		}
		return err
	})
	if err == nil {
		w.record.Add(e)
		close(j.submitted)
	}
	return err
}

// await records a job's status until it has ended in one of the given states.
func (w *Workload) await(ctx context.Context, id string, states ...string) error {
	var ended error
	err := Retry(ctx, func() error {
		e := history.Event{Op: history.Status, Call: w.record.Now(), Job: id, Outcome: history.OK}
		status, err := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: e.Job, WaitMs: 100})
		if err != nil {
			w.record.Add(history.Event{Op: e.Op, Call: e.Call, Job: e.Job, Outcome: outcome(err, false), Detail: err.Error()})
			return err
		}
		e.Value, e.Count, e.Detail = status.State, status.TablesDone, cmp.Or(status.Reason, status.Bottleneck)
		if w.record.Add(e); slices.Contains(states, status.State) {
			return nil
		}
		err = fmt.Errorf("job %s is %s in phase %s, with %d of %d tables done: %s", e.Job, e.Value, status.Phase, e.Count, status.Tables, e.Detail)
		if status.State != "running" && status.State != "paused" {
			ended = err
			return nil
		}
		return err
	})
	return cmp.Or(ended, err)
}

func (w *Workload) control(ctx context.Context, j *job, action api.ControlJobRequest_Action) error {
	return w.controlAtRate(ctx, j, action, 0)
}

func (w *Workload) controlAtRate(ctx context.Context, j *job, action api.ControlJobRequest_Action, limit int64) error {
	defer w.record.Addf(history.Note, "%v %s", action, j.request.Id)
	return Retry(ctx, func() error {
		_, err := w.Admin.ControlJob(ctx, &api.ControlJobRequest{Id: j.request.Id, Action: action, RateLimit: limit})
		if api.ReasonOf(err) == api.Reason_REASON_REFUSED {
			status, _ := w.Admin.GetJob(ctx, &api.GetJobRequest{Id: j.request.Id})
			if status.GetState() == "succeeded" || status.GetState() == "failed" && action != api.ControlJobRequest_ACTION_RESUME {
				return nil // It ended first.
			}
		}
		return err
	})
}

func (w *Workload) runMain(ctx context.Context, random *rand.Rand) error {
	var repair func() error
	if w.plan.Damage {
		var err error
		if repair, err = w.damage(ctx, random); err != nil {
			return err
		}
	}
	if err := w.submit(ctx, w.main); err != nil {
		return err
	}
	// The same command once more, as from an operator whose terminal was lost.
	w.main.request.Token++
	if reply, err := w.Admin.Restore(ctx, w.main.request); err == nil && !reply.Attached {
		return errors.New("a repeated submit did not attach to its job")
	}
	if repair != nil {
		if err := w.await(ctx, w.main.request.Id, "failed"); err != nil {
			return err
		}
		w.list(ctx)
		if err := cmp.Or(repair(), w.control(ctx, w.main, api.ControlJobRequest_ACTION_RESUME)); err != nil {
			return err
		}
	}
	return w.await(ctx, w.main.request.Id, "succeeded")
}

func (w *Workload) runTiny(ctx context.Context) error {
	if err := w.submit(ctx, w.tiny); err != nil {
		return err
	}
	return w.await(ctx, w.tiny.request.Id, "succeeded")
}

// damage flips a bit in one of the main backup's files.
func (w *Workload) damage(ctx context.Context, random *rand.Rand) (repair func() error, _ error) {
	t := pick(random, slices.DeleteFunc(slices.Clone(w.main.tables), func(t *table) bool { return t.size() == 0 }))
	var name string
	var data []byte
	err := w.withStore(ctx, "main", func(store objstore.RetryingStore) error {
		var files []string
		err := eachFile(ctx, store, []string{t.data.TableName(t.index)}, func(_ string, f backup.File) error {
			files = append(files, f.Name)
			return nil
		})
		if err != nil {
			return err
		}
		name = pick(random, files)
		body, err := store.Get(ctx, name)
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})
	if err != nil {
		return nil, err
	}
	at := random.IntN(len(data))
	flip := func(op history.Op) error {
		w.record.Add(history.Event{Op: op, Job: w.main.request.Id, Table: t.name, Key: name})
		data[at] ^= 1
		return w.withStore(ctx, "main", func(store objstore.RetryingStore) error { return store.Put(ctx, name, bytes.NewReader(data)) })
	}
	return func() error { return flip(history.Repair) }, flip(history.Damage)
}

func openTables(ctx context.Context, source backup.Source, include []string) (*backup.Backup, []backup.Table, error) {
	b, err := backup.Open(ctx, source)
	if err != nil {
		return nil, nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{Include: include})
	return b, tables, err
}

// eachFile visits the files of some tables of a backup, in order.
func eachFile(ctx context.Context, source backup.Source, include []string, visit func(table string, f backup.File) error) error {
	b, tables, err := openTables(ctx, source, include)
	if err != nil {
		return err
	}
	return b.Files(ctx, tables, func(i int, f backup.File) error { return visit(tables[i].Name, f) })
}

// sometime waits for up to a share of the faults' duration.
func (w *Workload) sometime(ctx context.Context, random *rand.Rand, share float64) {
	parallel.Sleep(ctx, time.Duration(random.Float64()*share*float64(w.config.Duration)))
}

func (w *Workload) pauseMain(ctx context.Context, random *rand.Rand) error {
	select {
	case <-w.main.submitted:
	case <-ctx.Done():
	}
	w.sometime(ctx, random, 0.5)
	if err := w.control(ctx, w.main, api.ControlJobRequest_ACTION_PAUSE); err != nil {
		return err
	}
	w.sometime(ctx, random, 0.2)
	return w.control(ctx, w.main, api.ControlJobRequest_ACTION_RESUME)
}

func (w *Workload) runDoomed(ctx context.Context, random *rand.Rand) error {
	w.sometime(ctx, random, 0.3)
	if err := w.submit(ctx, w.doomed); err != nil {
		return err
	}
	w.sometime(ctx, random, 0.5)
	e := history.Event{Op: history.Cancel, Call: w.record.Now(), Job: w.doomed.request.Id}
	err := w.control(ctx, w.doomed, api.ControlJobRequest_ACTION_CANCEL)
	w.record.Add(e)
	return cmp.Or(err, w.await(ctx, w.doomed.request.Id, "cancelled", "succeeded"))
}

// churn creates, drops and renames tables, each change repeated until it is answered.
func (w *Workload) churn(ctx, stop context.Context, random *rand.Rand) error {
	exists := [history.ChurnedNames]bool{true, true}
	for parallel.Sleep(stop, time.Duration(100+random.IntN(900))*time.Millisecond) {
		i, free := random.IntN(len(exists)), slices.Index(exists[:], false)
		request := &api.ChangeTableRequest{Name: w.churned[i].name, Token: rand.Uint64()}
		e := history.Event{Table: request.Name, Call: w.record.Now(), Outcome: history.OK}
		switch {
		case !exists[i]:
			e.Op, request.Action = history.Create, api.ChangeTableRequest_ACTION_CREATE
		case free >= 0 && random.IntN(3) > 0:
			e.Op, request.Action, exists[free] = history.Rename, api.ChangeTableRequest_ACTION_RENAME, true
			e.Value, request.NewName = w.churned[free].name, w.churned[free].name
		default:
			e.Op, request.Action = history.Drop, api.ChangeTableRequest_ACTION_DROP
		}
		exists[i] = !exists[i]
		err := RetryCommand(ctx, &request.Token, func() error {
			_, err := w.Admin.ChangeTable(ctx, request)
			return err
		})
		if err != nil {
			e.Outcome = history.Unknown
			return fmt.Errorf("%s: %w", w.record.Add(e), err)
		}
		w.record.Add(e)
	}
	return nil
}
