package restores

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/plan"
)

// checkGroupsWhole refuses to replace a group from a partial backup that may lack one of its selected tables.
// That table would keep its later writes, and the group would be at no one moment.
func (s *submission) checkGroupsWhole() error {
	r, missing := s.r, s.m.Missing
	if !r.Replace || r.GroupBy == "" || missing.Count == 0 {
		return nil
	}
	selects, err := backup.Selection{Include: r.Tables, Exclude: r.Exclude}.Matcher()
	if err != nil {
		return err
	}
	groups, present := map[string]bool{}, map[string]bool{}
	for _, t := range s.m.Tables {
		groups[plan.GroupName(t.Name, r.GroupBy)], present[t.Name] = true, true
	}
	lacking := slices.Clone(missing.Names)
	if missing.Count > int64(len(missing.Names)) { // any live table may be one of the others
		for name := range s.Layout().NamesFrom(r.Prefix) {
			own, under := strings.CutPrefix(name, r.Prefix)
			if !under {
				break
			}
			lacking = append(lacking, own)
		}
	}
	for _, name := range lacking {
		if group := plan.GroupName(name, r.GroupBy); groups[group] && !present[name] && selects(name) {
			return fmt.Errorf("the backup is partial and lacks the table %q, so the group %q cannot return to it as a whole, and nothing was changed; "+
				"choose another point, or leave that table as it is by naming only the others with --tables", name, group)
		}
	}
	return nil
}
