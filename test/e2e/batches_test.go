package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
)

// TestCompetingWorkersKeepTheirCountsThroughCrashes runs examples/warehouse, and kills its shard's leader twice.
func TestCompetingWorkersKeepTheirCountsThroughCrashes(t *testing.T) {
	const orders, products = 150, 4
	o := newOperator(t)
	program := filepath.Join(o.work, "warehouse")
	run := func(name string, args ...string) string {
		output, err := exec.CommandContext(o.ctx, name, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s %s: %v\n%s", name, args, err, output)
		}
		return string(output)
	}
	run("go", "build", "-buildvcs=false", "-o", program, "../../examples/warehouse")
	o.up(3)
	o.run("table", "create", "warehouse")
	run(program, o.dir, "fill", fmt.Sprint(orders))

	var shipped, complaints transcript
	var workers []*exec.Cmd
	for i := range 6 {
		worker := exec.CommandContext(t.Context(), program, o.dir, "work", fmt.Sprint(i))
		worker.Stdout, worker.Stderr = &shipped, &complaints
		o.must(worker.Start())
		workers = append(workers, worker)
	}
	for _, after := range []int{20, orders} {
		o.eventually(func() error {
			return unless(strings.Count(shipped.String(), "\n") >= after, "too few orders are shipped: %s", &complaints)
		})
		o.eventually(func() error {
			leader := o.shards()[0].Leader
			if leader != "" {
				o.kill(leader)
			}
			return unless(leader != "", "the shard has no leader")
		})
		o.up(3)
	}
	for _, worker := range workers {
		if err := worker.Wait(); err != nil {
			t.Fatalf("%v: %s", err, &complaints)
		}
	}
	claims := slices.Sorted(strings.Lines(shipped.String()))
	if all, distinct := len(claims), len(slices.Compact(claims)); all != orders*products || distinct != all {
		t.Errorf("the workers claim %d shipments of %d orders, and there are %d", all, distinct, orders*products)
	}
	if audit := run(program, o.dir, "audit"); strings.Count(audit, fmt.Sprintf(" 0 open, %d shipped", orders)) != products {
		t.Error(audit)
	}
}

// checkGroupsAreWhole waits until a table has some shards, and checks that each begins at a key group or before.
func (o *operator) checkGroupsAreWhole(table string, shards int) {
	o.Helper()
	o.eventually(func() error {
		ranges, err := o.client().Ranges(o.ctx, table)
		for _, r := range ranges {
			if _, rest, _ := bytes.Cut(r.Start, []byte("}}")); len(rest) > 0 {
				o.Fatalf("a shard of %s begins at %q", table, r.Start)
			}
		}
		return errors.Join(err, unless(len(ranges) >= shards, "%s has %d shards", table, len(ranges)))
	})
}

func TestKeyGroupsStayWholeThroughImportsSplitsAndBackups(t *testing.T) {
	o := newOperator(t)
	groups := func(from, to int) map[string]string {
		pairs := map[string]string{}
		for i := from * 37; i < to*37; i++ {
			pairs[fmt.Sprintf("{{%02d}}%02d", i/37, i%37)] = noise(uint64(i), 16<<10)
		}
		return pairs
	}
	want := contents{"t": groups(0, 12)}
	s := o.importData("first", want, "--file-size", "256KiB")
	o.up(3)
	o.restore(s.url, "--shard-size", "2MiB")
	o.checkGroupsAreWhole("t", 3)

	before := len(o.shards())
	o.run("load", o.writeLines(contents{"t": groups(12, 24)})).says("444 pairs")
	o.checkGroupsAreWhole("t", before+2)

	o.run("backup", "--to", o.store.url("second"))
	o.restore(o.store.url("second"), "--replace", "--shard-size", "2MiB")
	o.checkGroupsAreWhole("t", 3)
	o.checkExport(contents{"t": groups(0, 24)})

	o.sub("commands", func(o *operator) {
		o.run("put", "t", "k", "", "--if-absent")
		o.fail("put", "t", "k", "1", "--if-absent").says("condition failed")
		o.run("put", "t", "k", "2", "--if-value", "")
		o.fail("put", "t", "k", "3", "--if-value", "").says("condition failed")
		o.fail("delete", "t", "k", "--if-value", "3").says("condition failed")
		o.run("batch", "t", "if-absent", "{{g}}a", "put", "{{g}}a", "4", "put", "{{g}}b", "5")
		o.fail("batch", "t", "if-value", "{{g}}a", "5", "delete", "{{g}}b").says("condition failed")
		o.fail("batch", "t", "delete", "{{g}}a", "delete", "k").says("key group")
		o.run("get", "t", "{{g}}b", "k", "{{g}}a").prints("{{g}}b\t5\nk\t2\n{{g}}a\t4\n")
		o.run("delete", "t", "k", "--if-value", "2")
		o.fail("get", "t", "k", "{{g}}a").says("k: no such key").prints("{{g}}a\t4\n")
	})
	o.sub("the largest pairs", func(o *operator) {
		c, key, value := o.client(), bytes.Repeat([]byte("k"), backup.MaxKey), make([]byte, backup.MaxValue)
		o.must(c.PutIf(o.ctx, "t", key, value, client.Absent()))
		o.must(c.PutIf(o.ctx, "t", key, value, client.Equals(value)))
		pairs := groups(0, 24)
		pairs[string(key)] = string(value)
		var wanted [][]byte
		for key := range pairs {
			wanted = append(wanted, []byte(key))
		}
		results, err := c.GetMany(o.ctx, "t", wanted)
		o.must(err)
		for i, r := range results {
			if string(r.Value) != pairs[string(wanted[i])] {
				o.Fatalf("%.20q gave %.20q, %v", wanted[i], r.Value, r.Err)
			}
		}
	})
}
