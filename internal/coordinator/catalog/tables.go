package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// createBlock is how many created tables share one new shard's range of ids.
	createBlock = 1 << 20
)

// Table returns a table's record, or nil.
func (c *Catalog) Table(id uint64) *pb.TableRecord { return c.tables.get(id) }

// TableCount returns the number of tables, in any state.
func (c *Catalog) TableCount() int { return c.tables.Len() }

// Named returns the table that holds a name, or nil.
func (c *Catalog) Named(text string) *pb.TableRecord {
	n, ok := c.names.Get(name{text: text})
	if !ok {
		return nil
	}
	return c.Table(n.table)
}

// Naming is never zero, and changes whenever a table moves in the order of names.
func (c *Catalog) Naming() uint64 { return c.header.Renames + 1 }

// NamesFrom yields the claimed names from `from` on, in order, with their tables' ids.
func (c *Catalog) NamesFrom(from string) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		c.names.AscendGreaterOrEqual(name{text: from}, func(n name) bool { return yield(n.text, n.table) })
	}
}

// TablesIn yields the tables that span touches, in id order.
func (c *Catalog) TablesIn(span keys.Span) iter.Seq[*pb.TableRecord] {
	first, last := span.Tables()
	return func(yield func(*pb.TableRecord) bool) {
		c.tables.from(first)(func(t *pb.TableRecord) bool { return t.Id <= last && yield(t) })
	}
}

// HasTables reports whether span touches any table.
func (c *Catalog) HasTables(span keys.Span) bool {
	for range c.TablesIn(span) {
		return true
	}
	return false
}

// Changed returns the table that the change with this token applied to, if it has.
func (c *Catalog) Changed(token uint64) (table uint64, ok bool) {
	answer := c.Answer(token)
	return answer.GetTable(), answer.GetTable() != 0
}

// WatchTables has changed called with a table's name whenever its record is added, changed or removed. It may be nil.
func (c *Catalog) WatchTables(changed func(name string)) { c.tableWatcher = changed }

func (c *Catalog) tableChanged(t *pb.TableRecord) {
	for _, b := range c.baselines {
		b.Changed.Tables[t.Id] = struct{}{}
	}
	c.nameChanged(t.Name)
}

func (c *Catalog) nameChanged(text string) {
	if c.tableWatcher != nil {
		c.tableWatcher(text)
	}
}

func (c *Catalog) putTable(t *pb.TableRecord) {
	if t.State == pb.TableRecord_READY && !t.Staged && t.Standby == 0 {
		c.unopened.remove(t.Name)
	}
	if c.tables.put(t.Id, t); setAside(t) {
		c.setAside.ReplaceOrInsert(t.Id)
	} else {
		c.setAside.Delete(t.Id)
	}
}

func (c *Catalog) addTable(t *pb.TableRecord) {
	defer c.tableChanged(t)
	c.putTable(t)
	if t.Staged {
		for _, text := range reservedBy(t) {
			c.reserved[text] = t.Id
		}
		return
	}
	c.names.ReplaceOrInsert(name{t.Name, t.Id})
	if t.NewName != "" {
		c.names.ReplaceOrInsert(name{t.NewName, t.Id})
	}
}

// editTable stores a changed copy of t. The change must leave its names alone.
func (c *Catalog) editTable(t *pb.TableRecord, change func(*pb.TableRecord)) {
	t = t.Clone()
	change(t)
	c.putTable(t)
	c.tableChanged(t)
}

func (c *Catalog) deleteTable(t *pb.TableRecord) {
	if t.State != pb.TableRecord_RENAMING {
		c.header.DiscardedMs = c.now
	}
	c.tables.delete(t.Id)
	c.setAside.Delete(t.Id)
	c.tableChanged(t)
	c.releaseNames(t)
}

// reservedBy returns the names that a staged table keeps others from taking.
func reservedBy(t *pb.TableRecord) []string {
	if t.VerifyOnly || t.Standby != 0 {
		return nil
	}
	return []string{t.Name, cmp.Or(t.KeepOldAs, t.Name)}
}

func (c *Catalog) releaseNames(t *pb.TableRecord) {
	if t.Staged {
		for _, text := range reservedBy(t) {
			delete(c.reserved, text)
		}
		return
	}
	c.names.Delete(name{text: t.Name})
	c.names.Delete(name{text: t.NewName})
}

// checkFree refuses a name that is taken, or that a job may be about to claim.
func (c *Catalog) checkFree(text string) error {
	switch t := c.Named(text); {
	case t == nil:
		return c.CheckUnclaimed(text)
	case Changing(t): // a caller that is told of it would not find it
		return fmt.Errorf("table %q is being changed: %w", text, ErrBusy)
	}
	return fmt.Errorf("table %q %w; choose another name, or rename that table", text, ErrNameTaken)
}

// Changing reports whether a table is being created, dropped or renamed. That cannot be called off.
func Changing(t *pb.TableRecord) bool {
	switch t.GetState() {
	case pb.TableRecord_CREATING, pb.TableRecord_DROPPING, pb.TableRecord_RENAMING:
		return true
	default:
		return false
	}
}

func (c *Catalog) changeTable(cmd *pb.ChangeTable) error {
	r := cmd.Request
	if _, repeated := c.Changed(r.Token); repeated {
		return nil
	}
	if c.Answer(r.Token) != nil {
		return ErrAnswered
	}
	if c.mayHaveForgotten(r.Since) {
		return fmt.Errorf("%w; `longshore tables` shows whether it was carried out", ErrForgotten)
	}
	if c.Frozen() {
		return ErrFrozen
	}
	var (
		id  uint64
		err error
	)
	switch {
	case r.Action == api.ChangeTableRequest_ACTION_CREATE:
		id, err = c.createTable(r.Name, cmd.Nodes)
	case len(r.Tables) > 0:
		id, err = c.dropTables(cmd)
	default:
		id, err = c.dropOrRename(cmd)
	}
	if err != nil {
		return err
	}
	c.recordAnswer(&pb.Answer{Token: r.Token, Table: id})
	return nil
}

// Home returns the shard that the next created table would lie in, or nil if it needs a new one.
func (c *Catalog) Home() *pb.Shard {
	if h := c.header; h.CreateNext < h.CreateEnd {
		for s := range c.ShardsIn(keys.TableSpan(h.CreateNext)) {
			return s
		}
	}
	return nil
}

// datesCreations is the cluster version from which every created table has the time at which it opened.
const datesCreations = 6

// createTable takes the next id of the block, and makes a shard only if none covers it.
func (c *Catalog) createTable(text string, nodes []string) (uint64, error) {
	if err := c.checkFree(text); err != nil {
		return 0, err
	}
	h, home := c.header, c.Home()
	if home == nil || home.Lost {
		if err := c.checkNodes(nil, nodes); err != nil {
			return 0, err
		}
		h.CreateNext, h.CreateEnd = h.LastTable+1, h.LastTable+1+createBlock
		h.LastTable += createBlock
		span := keys.TablesSpan(h.CreateNext, createBlock)
		home = c.newShard(nil, &pb.NewShard{Start: span.Start, End: span.End, Content: &pb.Content{}, Nodes: nodes})
	}
	// Nodes must know of any rebuild of the shard, and have dropped what it replaced.
	t := &pb.TableRecord{Id: h.CreateNext, Name: text, State: pb.TableRecord_CREATING, MinRevision: home.Gen}
	if home.Published {
		if t.State = pb.TableRecord_READY; c.Version() >= datesCreations {
			t.OpenedMs = c.now
		}
	}
	h.CreateNext++
	h.NamesRevision = h.Revision
	c.addTable(t)
	return t.Id, nil
}

// dropOrRename fences the table in each of its shards, since nodes cache what
// a name means. countFences finishes the change.
func (c *Catalog) dropOrRename(cmd *pb.ChangeTable) (uint64, error) {
	r := cmd.Request
	t := c.Named(r.Name)
	drop := r.Action == api.ChangeTableRequest_ACTION_DROP
	switch {
	case t == nil:
		return 0, fmt.Errorf("%w %q", ErrNoTable, r.Name)
	case t.State == pb.TableRecord_DROPPING && drop:
		return t.Id, nil
	}
	if err := c.checkChangeable(t, drop && cmd.DropUnreported); err != nil {
		return 0, err
	}
	if drop {
		t = c.dropping(t)
	} else {
		if err := c.checkFree(r.NewName); err != nil {
			return 0, err
		}
		t = proto.CloneOf(t)
		t.State, t.NewName = pb.TableRecord_RENAMING, r.NewName
		raiseVersion(t, t.Version+1)
		c.header.NamesRevision = c.header.Revision
	}
	c.beginChanges([]*pb.TableRecord{t})
	return t.Id, nil
}

// dropping returns the record with which the drop of t begins.
func (c *Catalog) dropping(t *pb.TableRecord) *pb.TableRecord {
	c.uncount(t)
	t = proto.CloneOf(t)
	t.State, t.Version = pb.TableRecord_DROPPING, pb.Tombstone
	return t
}

// checkChangeable says why no drop or rename of t can begin now, or is nil.
func (c *Catalog) checkChangeable(t *pb.TableRecord, dropUnreported bool) error {
	if job := c.rewinder(t.Name); job != nil { // nothing would show that it is to come back
		return fmt.Errorf("job %s is replacing table %q; %w", job.Id, t.Name, ErrRestoring)
	}
	return c.checkSettled(t, dropUnreported)
}

// checkSettled fails while t or one of its shards is in the middle of something.
func (c *Catalog) checkSettled(t *pb.TableRecord, dropUnreported bool) error {
	switch state := t.Shown(); {
	case t.Standby != 0:
		if job := c.jobs[t.Standby]; job.State != pb.JobRecord_CANCELLED || t.State != pb.TableRecord_READY || !dropUnreported {
			return fmt.Errorf("table %q belongs to the standby %s; promote that job, or cancel it and then drop the table", t.Name, job.Id)
		}
	case state == pb.TableRecord_RESTORING && t.JobCancelled && dropUnreported:
		// Its shard may be lost for good, and then no report will come.
	case state == pb.TableRecord_RESTORING && t.JobCancelled:
		return fmt.Errorf("table %q: %s: %w", t.Name, UnreportedNote, ErrBusy)
	case state == pb.TableRecord_RESTORING || state == pb.TableRecord_FAILED:
		return fmt.Errorf("table %q is being restored by job %s; %w", t.Name, c.jobs[t.Job].Id, ErrRestoring)
	case state != pb.TableRecord_READY:
		return fmt.Errorf("table %q is being changed: %w", t.Name, ErrBusy)
	}
	return c.checkFenceable(t)
}

// checkFenceable fails while a shard of t can take no fence that a change waits for.
func (c *Catalog) checkFenceable(t *pb.TableRecord) error {
	for s := range c.ShardsIn(keys.TableSpan(t.Id)) {
		switch {
		case s.Lost:
		case s.Reshaping():
			return fmt.Errorf("a shard of table %q is splitting or merging: %w", t.Name, ErrBusy)
		case s.Unconfirmed != nil:
			return fmt.Errorf("a shard of table %q has not been heard from since the catalog was rebuilt: %w", t.Name, ErrBusy)
		}
	}
	return nil
}

// beginChanges stores copies of table records that have a new state and version, and fences each in its shards.
func (c *Catalog) beginChanges(tables []*pb.TableRecord) {
	own := make([]*pb.Fence, len(tables))
	for i, t := range tables {
		t.Fences, own[i] = 1, &pb.Fence{Table: t.Id} // counted below, which finishes the change if no shard must answer
		c.addTable(t)
	}
	for s, held := range c.byShard(tables) {
		fences := make([]*pb.Fence, len(held))
		for i, t := range held {
			if fences[i] = (&pb.Fence{Table: t.Id, Version: t.Version, Waived: s.Lost, Switching: t.Rewinding != 0}); !s.Lost {
				t.Fences++
			}
		}
		if c.fence(s, fences...); s.Lost {
			c.deleteIfUnused(s)
		}
	}
	c.countFences(own)
}

// byShard yields, by id, the present record of each shard that holds any of tables, with those that it holds.
func (c *Catalog) byShard(tables []*pb.TableRecord) iter.Seq2[*pb.Shard, []*pb.TableRecord] {
	held := map[uint64][]*pb.TableRecord{}
	for _, t := range tables {
		for s := range c.ShardsIn(keys.TableSpan(t.Id)) {
			held[s.Id] = append(held[s.Id], t)
		}
	}
	return func(yield func(*pb.Shard, []*pb.TableRecord) bool) {
		for _, id := range slices.Sorted(maps.Keys(held)) {
			if !yield(c.shardByID.Get(id), held[id]) {
				return
			}
		}
	}
}

// raiseVersion notes a rename in t, which still has its old name.
func raiseVersion(t *pb.TableRecord, version uint64) {
	if t.Job != 0 && t.Version == 0 {
		t.RestoredName = t.Name
	}
	t.Version = version
}

// fence adds f to a shard's order. The shard can be reshaping only if f is waived. Its order, which
// may have been carried out, keeps its gen, and settle orders f afresh in what comes of it.
func (c *Catalog) fence(s *pb.Shard, fences ...*pb.Fence) {
	s = s.Clone()
	if s.Fences = append(s.Fences, fences...); !s.Reshaping() {
		c.order(s)
	}
	c.putShard(s)
	if c.Absorbing(s) {
		c.fence(c.shardByID.Get(s.Freeze.Left), fences...) // it may have the keys already
	}
}

// countFences notes committed fences, and finishes each change that has all of its own.
func (c *Catalog) countFences(fences []*pb.Fence) {
	var swaps []*pb.GroupSpan
	for _, f := range fences {
		if f.Waived {
			continue
		}
		switch t := c.Table(f.Table); {
		case t.Fences > 1 || t.Rewinding != 0:
			c.editTable(t, func(t *pb.TableRecord) { t.Fences-- })
		case t.Swap == nil:
			c.finishChange(t)
		case c.noteFenced(t):
			swaps = append(swaps, t.Swap)
		}
	}
	c.finishSwaps(swaps)
}

// finishChange ends the drop or rename of t.
func (c *Catalog) finishChange(t *pb.TableRecord) {
	defer c.passNameOn(t.Name)
	c.deleteTable(t)
	if t.State == pb.TableRecord_RENAMING {
		t = proto.CloneOf(t)
		t.State, t.Name, t.NewName, t.Fences, t.Swap = pb.TableRecord_READY, cmp.Or(t.NewName, t.Name), "", 0, nil
		c.addTable(t)
		c.header.Renames++
	}
}

// markTable orders a created table's shard to store that the table exists. The shard's disks then show the create
// by themselves, so a forced recovery from an older copy of the catalog cannot overlook it.
func (c *Catalog) markTable(id uint64) {
	if c.Table(id).GetState() == pb.TableRecord_READY {
		for _, s := range slices.Collect(c.ShardsIn(keys.TableSpan(id))) {
			c.fence(s, &pb.Fence{Table: id, Waived: true})
		}
	}
}

// AwaitsMarker reports whether a shard that is not lost has yet to store that a table exists.
func (c *Catalog) AwaitsMarker(id uint64) bool {
	span := keys.TableSpan(id)
	for s := range c.ShardsIn(span) {
		if !s.Lost && slices.ContainsFunc(s.Fences, func(f *pb.Fence) bool { return f.Version == 0 && f.Span().Overlaps(span) }) {
			return true
		}
	}
	return false
}
