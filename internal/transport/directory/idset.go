package directory

import "slices"

// An idSet is a set of table ids, in the form of api.TableSet's bounds. It never changes.
type idSet []uint64

// newIDSet returns the set of some distinct ids, which it sorts.
func newIDSet(ids []uint64) (s idSet) {
	slices.Sort(ids)
	for _, id := range ids {
		if last := len(s) - 1; last >= 0 && s[last] == id {
			s[last]++
		} else {
			s = append(s, id, id+1)
		}
	}
	return s
}

// firstJobID is the id that stands for job number 0, far above any table's and still exact in JavaScript.
// Jobs travel among the ids since a program sends back only the fields that it was built with.
const firstJobID = 1 << 52

// jobIDs returns the set that stands for some distinct jobs.
func jobIDs(jobs ...uint64) idSet {
	ids := make([]uint64, len(jobs))
	for i, job := range jobs {
		ids[i] = firstJobID + job
	}
	return newIDSet(ids)
}

// split separates the ids of tables from those of jobs.
func (s idSet) split() (tables, jobs idSet) {
	i := s.boundsUpTo(firstJobID - 1)
	return s[:i], s[i:]
}

// valid reports whether s is well formed.
func (s idSet) valid() bool {
	for i := 1; i < len(s); i++ {
		if s[i] <= s[i-1] {
			return false
		}
	}
	return len(s)%2 == 0
}

// contains reports whether s has every id of other. Its time follows the set with fewer ranges.
func (s idSet) contains(other idSet) bool {
	for len(other) > 0 {
		i := s.boundsUpTo(other[0])
		if i%2 == 0 {
			return false
		}
		// Skip the ranges of other that lie within this range of s. None may cross its end.
		end := s[i]
		covered := other.boundsUpTo(end - 1)
		if covered%2 == 1 {
			if other[covered] != end {
				return false
			}
			covered++
		}
		other = other[covered:]
	}
	return true
}

// boundsUpTo counts the bounds that are at most id. The count is odd if s has id.
func (s idSet) boundsUpTo(id uint64) int {
	i, found := slices.BinarySearch(s, id)
	if found {
		i++
	}
	return i
}
