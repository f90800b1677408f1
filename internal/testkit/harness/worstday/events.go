// Package worstday measures what one event costs a cluster in several sites at its peak load.
package worstday

import (
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness/inject"
)

// scarcityShare is the part of the peak rate that the events with scarce resources use.
const scarcityShare = 1.0 / 8

// Event is one fault, or additional traffic, with its goals.
type Event struct {
	Name, Description string

	// duration is the fault's length. isReturn means that the goals concern its end.
	duration time.Duration
	isReturn bool
	// adjust changes the cluster or its load.
	adjust func(*Options)
	// victims selects the nodes that fault applies to. They are excluded from the figures unless they are all nodes.
	victims role
	fault   fault
	// hasDiskFault intercepts every node's fsyncs, and hasSnapshot copies the victims' data during the warm-up.
	hasDiskFault, hasSnapshot bool
	// traffic plans the clients that run instead of a fault.
	traffic func(*run) clientGroup
	// isOverload counts the submissions of traffic too, and requires the capacity.
	isOverload bool
	goals      []goal
}

// FindEvent returns the element of ListEvents with that name.
func FindEvent(name string) (Event, error) {
	events := ListEvents()
	index := slices.IndexFunc(events, func(event Event) bool { return event.Name == name })
	if index < 0 {
		return Event{}, fmt.Errorf("there is no event %q; --help lists them", name)
	}
	return events[index], nil
}

// ListEvents returns all events.
func ListEvents() []Event {
	none := Event{Name: "none", Description: "No fault", duration: 30 * time.Second, goals: steadyGoals}
	return slices.Concat([]Event{none}, listFailures(), listSlowMachines(), listOverloads(), listScarcities())
}

func listFailures() []Event {
	newFailover := func(name, description string, failure fault) Event {
		return Event{Name: name, Description: "The sequencer " + description, duration: 10 * time.Second, victims: sequencerRole, fault: failure, goals: failoverGoals}
	}
	newReturn := func(name, description string, failure fault, hasSnapshot bool) Event {
		return Event{
			Name: name, Description: "A member returns " + description, duration: time.Minute, isReturn: true,
			victims: memberRole, fault: failure, hasSnapshot: hasSnapshot, goals: returnGoals,
		}
	}
	return []Event{
		newFailover("crash", "is killed", killNodes(keepData)),
		newFailover("pause", "is paused", pauseNodes),
		newFailover("cut", "is cut off from the other nodes", cutLinks(true, true, 0)),
		newFailover("cut-inbound", "receives nothing from them", cutLinks(true, false, 0)),
		newFailover("cut-outbound", "sends nothing to them", cutLinks(false, true, 0)),
		newFailover("cut-lock", "is cut off only from the lock", cutLinks(true, true, lockPort)),
		{
			Name: "site", Description: "The sequencer's site loses power, and returns", duration: 2 * time.Minute, isReturn: true,
			victims: siteRole, fault: cutPower, goals: siteGoals,
		},
		newReturn("return-late", "with its disk", killNodes(keepData), false),
		newReturn("return-old", "with an old disk", killNodes(restoreData), true),
		newReturn("return-empty", "with an empty disk", killNodes(deleteData), false),
	}
}

func useSpares(options *Options) { options.WriteSetSize = 3 }

func listSlowMachines() (events []Event) {
	slowDisk := slowDisks(inject.DiskSpeed{OperationsPerSecond: 100})
	for _, kind := range []Event{
		{Name: "disk", Description: "has a disk of 100 operations/s", fault: slowDisk, hasDiskFault: true},
		{Name: "loss5", Description: "loses 5% of the packets that it sends", fault: losePackets(5)},
		{Name: "loss15", Description: "loses 15% of the packets that it sends", fault: losePackets(15)},
		{Name: "cpu", Description: "has a quarter of its CPU time", fault: throttleNodes},
	} {
		for _, victim := range []role{sequencerRole, leaderRole, memberRole, otherRole} {
			event := kind
			event.Name, event.Description = kind.Name+"-"+string(victim), roleDescriptions[victim]+" "+kind.Description
			event.duration, event.victims, event.goals = 30*time.Second, victim, slowMachineGoals
			if victim == otherRole {
				event.adjust = useSpares
			}
			events = append(events, event)
		}
	}
	return append(events, Event{
		Name: "two-slow-members", Description: "Two of three members have disks of 100 operations/s", duration: time.Minute,
		adjust: useSpares, victims: membersRole, fault: slowDisk, hasDiskFault: true, goals: spareGoals,
	})
}

func listOverloads() []Event {
	newCompetition := func(name, description string, traffic func(*run) clientGroup) Event {
		return Event{Name: name, Description: description, duration: 30 * time.Second, traffic: traffic, goals: competitionGoals}
	}
	return []Event{
		{Name: "stall", Description: "Every node is paused for 5 s", duration: 5 * time.Second, victims: everyRole, fault: pauseNodes, goals: stallGoals},
		{
			Name: "overload", Description: "Retrying clients offer twice the capacity", duration: time.Minute,
			traffic: (*run).planOverload, isOverload: true, goals: overloadGoals,
		},
		newCompetition("cross-posts", "Old and duplicate certificates add half the rate", (*run).planCrossPosts),
		newCompetition("monitors", "--extra-monitors tail the log", (*run).planMonitors),
		newCompetition("downloads", "--downloads read the whole log repeatedly", (*run).planDownloads),
	}
}

func listScarcities() []Event {
	events := []Event{
		{Name: "all-fsync", Description: "every fsync takes 150 ms", fault: slowDisks(inject.DiskSpeed{SyncDelay: 150 * time.Millisecond}), hasDiskFault: true},
		{Name: "all-cpu", Description: "every node has a quarter of its CPU time", fault: throttleNodes},
		{Name: "crowd", Description: "12 times --nodes share the cores of one", adjust: func(options *Options) {
			options.NodeCount *= 12
			options.sharesCores = true
		}},
	}
	for i, event := range events {
		events[i].Description = "At an eighth of the rate, " + event.Description
		events[i].duration, events[i].victims, events[i].goals = 30*time.Second, everyRole, scarcityGoals
		events[i].adjust = func(options *Options) {
			options.Rate *= scarcityShare
			if event.adjust != nil {
				event.adjust(options)
			}
		}
	}
	return events
}
