package health

// Claim adds to the room that patches have been promised on some nodes, or with a sign of -1 takes it back.
func (v *View) Claim(bytes map[string]int64, sign int64) {
	if v.claimed == nil {
		v.claimed = map[string]int64{}
	}
	for node, n := range bytes {
		if v.claimed[node] += sign * n; v.claimed[node] == 0 {
			delete(v.claimed, node)
		}
	}
}

// Claimed returns the bytes that patches have been promised on a node, and that its disk's usage may not show yet.
func (v *View) Claimed(node string) int64 { return v.claimed[node] }
