package public

import (
	"container/heap"
	"container/list"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// evictionOrder holds slots by peer, and offers the oldest of the peer that has the most.
type evictionOrder struct {
	count  int
	byPeer map[admission.Client]*peerSlots
	ranked peerHeap
	// addedCount numbers the slots by age.
	addedCount uint64
}

// peerSlots exists only while slots is not empty.
type peerSlots struct {
	slots     list.List
	heapIndex int
}

func (p *peerSlots) getOldest() *slot { return p.slots.Front().Value.(*slot) }

func (o *evictionOrder) add(added *slot) {
	o.count++
	o.addedCount++
	added.sequence = o.addedCount
	if peer := o.byPeer[added.peer]; peer != nil {
		added.position = peer.slots.PushBack(added)
		heap.Fix(&o.ranked, peer.heapIndex)
		return
	}
	if o.byPeer == nil {
		o.byPeer = map[admission.Client]*peerSlots{}
	}
	peer := new(peerSlots)
	o.byPeer[added.peer] = peer
	added.position = peer.slots.PushBack(added)
	heap.Push(&o.ranked, peer)
}

func (o *evictionOrder) remove(removed *slot) {
	o.count--
	peer := o.byPeer[removed.peer]
	if peer.slots.Len() == 1 {
		heap.Remove(&o.ranked, peer.heapIndex)
		delete(o.byPeer, removed.peer)
	} else {
		peer.slots.Remove(removed.position)
		heap.Fix(&o.ranked, peer.heapIndex)
	}
	removed.position = nil
}

// getNext returns nil if there is no slot.
func (o *evictionOrder) getNext() *slot {
	if o.count == 0 {
		return nil
	}
	return o.ranked[0].getOldest()
}

// peerHeap implements heap.Interface.
type peerHeap []*peerSlots

func (h *peerHeap) Len() int { return len(*h) }

func (h *peerHeap) Less(i, j int) bool {
	first, second := (*h)[i], (*h)[j]
	if first.slots.Len() != second.slots.Len() {
		return first.slots.Len() > second.slots.Len()
	}
	return first.getOldest().sequence < second.getOldest().sequence
}

func (h *peerHeap) Swap(i, j int) {
	peers := *h
	peers[i], peers[j] = peers[j], peers[i]
	peers[i].heapIndex, peers[j].heapIndex = i, j
}

func (h *peerHeap) Push(value any) {
	peer := value.(*peerSlots)
	peer.heapIndex = len(*h)
	*h = append(*h, peer)
}

func (h *peerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
