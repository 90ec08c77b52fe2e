package gen

import "math/rand/v2"

// The heavy tail, as shares of the stored bytes.
const (
	largestShare = 0.25
	topShare     = 0.90 // of the largest 1% of tables
	minTop       = 4    // fewer cannot hold topShare with none above largestShare
	fileSpread   = 10   // a table's largest file over its smallest
)

// layOut decides how many files each table has, and how many pairs each file.
func (d *Dataset) layOut() {
	bytes := d.tableBytes(int(min(int64(d.Tables), d.Files)))
	var ranks []int // by table
	if d.TenantTables > 0 {
		bytes, ranks = d.tenantBytes()
	}
	if d.Distinct > 0 {
		level(bytes, float64(d.Distinct))
	}
	files := shareFiles(bytes, d.Files)
	if d.UniformFiles { // whole files cannot follow the shares exactly
		for rank := range bytes {
			bytes[rank] = d.totalBytes() * float64(files[rank]) / float64(d.Files)
		}
	}
	random := rand.New(rand.NewPCG(d.Seed, 0))
	d.firstFile = append(make([]int64, 0, d.Tables+1), 0)
	d.firstPair = append(make([]int64, 0, d.Files+1), 0)
	var shared []int64
	if d.Distinct > 0 {
		shared = d.sharedFiles(random, files)
	}
	if ranks == nil {
		ranks = random.Perm(d.Tables)
	}
	for _, rank := range ranks {
		switch {
		case rank >= len(bytes):
		case d.Distinct > 0:
			for _, pairs := range shared[:files[rank]] {
				d.addFile(pairs)
			}
		default:
			d.addFiles(random, bytes[rank], files[rank])
		}
		d.firstFile = append(d.firstFile, int64(len(d.firstPair)-1))
	}
}

func (d *Dataset) totalBytes() float64 { return float64(max(d.Bytes, d.MinBytes())) }

// tableBytes shares the stored bytes among n tables, largest first.
func (d *Dataset) tableBytes(n int) []float64 {
	bytes := make([]float64, n)
	total, smallest := d.totalBytes(), d.sizes.smallest()
	if d.UniformTables || n == 1 {
		for i := range bytes {
			bytes[i] = total / float64(n)
		}
		return bytes
	}
	// fall shares sum among a range of ranks by Zipf's law, above the smallest file.
	fall := func(from, to int, sum float64) {
		weight := func(rank int) float64 { return 1 / float64(rank+5) }
		var weights float64
		for rank := from; rank < to; rank++ {
			weights += weight(rank)
		}
		for rank := from; rank < to; rank++ {
			bytes[rank] = smallest + max(0, sum-smallest*float64(to-from))*weight(rank)/weights
		}
	}
	top := min(max(n/100, minTop), n)
	if top == n {
		fall(0, n, total)
		return bytes
	}
	tail := max((1-topShare)*total, smallest*float64(n-top))
	largest := (total - tail) * largestShare / topShare
	fall(0, 1, largest)
	fall(1, top, total-tail-largest)
	fall(top, n, tail)
	return bytes
}

// shareFiles gives each table at least one of the files, and the rest so that the
// mean file size differs as little as it can between tables. bytes is descending.
func shareFiles(bytes []float64, total int64) []int64 {
	files := make([]int64, len(bytes))
	var rest float64
	for _, b := range bytes {
		rest += b
	}
	// Each table, smallest first, takes its part of the files that are left.
	for rank := len(bytes) - 1; rank > 0; rank-- {
		share := int64(float64(total)*bytes[rank]/rest + 0.5)
		files[rank] = min(max(share, 1), total-int64(rank))
		total -= files[rank]
		rest -= bytes[rank]
	}
	if len(files) > 0 {
		files[0] = total
	}
	return files
}

// addFiles appends the files of one table.
func (d *Dataset) addFiles(random *rand.Rand, bytes float64, files int64) {
	weights := make([]float64, files)
	var sum float64
	for i := range weights {
		weights[i] = d.fileWeight(random)
		sum += weights[i]
	}
	// Where the full spread would go below the smallest possible file, every
	// file gets a base size and only the remainder is spread.
	var base float64
	if n := float64(files); sum > n {
		base = min(max(0, (d.sizes.smallest()*sum-bytes)/(sum-n)), bytes/n)
	}
	for _, weight := range weights {
		size := base + (bytes-base*float64(files))*weight/sum
		d.addFile(d.pairsFor(random, size))
	}
}

func (d *Dataset) fileWeight(random *rand.Rand) float64 {
	if d.UniformFiles {
		return 1
	}
	return 1 + (fileSpread-1)*random.Float64()
}

// pairsFor returns the pairs in a file of that size, rounded without bias.
func (d *Dataset) pairsFor(random *rand.Rand, size float64) int64 {
	return max(1, int64(d.sizes.pairs(size)+random.Float64()))
}

func (d *Dataset) addFile(pairs int64) {
	d.firstPair = append(d.firstPair, d.firstPair[len(d.firstPair)-1]+pairs)
}
