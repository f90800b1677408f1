package wait

// Signal wakes the receiver of a channel with a capacity of one. It never blocks.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
