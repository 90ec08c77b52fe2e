package gen

import (
	"slices"
	"testing"
)

func TestTenantsAreZipfSizedAndNamedInOrder(t *testing.T) {
	d, err := New(Config{Tables: 402, Files: 800, Bytes: 1e9, Seed: 1, TenantTables: 4})
	if err != nil {
		t.Fatal(err)
	}
	keys := make([]int64, 101)
	for table := range d.Tables {
		name := d.TableName(table)
		if index, ok := d.TableIndex(name); !ok || index != table || table > 0 && name <= d.TableName(table-1) {
			t.Fatalf("table %d is named %s, which is taken for %d", table, name, index)
		}
		keys[table/4] += d.Keys(table)
	}
	slices.Sort(keys)
	if ratio := float64(keys[100]) / float64(keys[91]); ratio < 8 || ratio > 12 {
		t.Errorf("the largest tenant is %.1f times the tenth", ratio)
	}
}
