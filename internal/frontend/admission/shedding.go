package admission

// Shedding says whether a request was refused for lack of capacity.
type Shedding int

const (
	// NotShed includes refusals for any other cause.
	NotShed Shedding = iota
	// Served means that the request got a receipt.
	Served
	// ShedByPriority leaves the capacity to requests of a higher priority.
	ShedByPriority
	// ShedAtSaturation means that further requests are useless, whatever their priority.
	ShedAtSaturation
	// ShedInOutage means that the shard does not commit, or that other nodes did not answer in time.
	ShedInOutage
	// ArrivedLate means that the header or the body missed its deadline.
	ArrivedLate
)
