package topology

import (
	"maps"
	"slices"
)

// CriticalZone is a zone whose loss would stop the log.
type CriticalZone struct {
	Name string
	// Roles are those of which too few hosts would remain.
	Roles []Role
}

// ListCriticalZones returns the named zones that are critical, in order. It ignores draining nodes and the nodes' states.
func ListCriticalZones(nodes []Node, writeSetSize int) (zones []CriticalZone) {
	rolesByZone := map[string][]Role{}
	for _, role := range []Role{RoleLock, RoleStorage, RoleSequencer, RoleSubmit, RoleRead} {
		hostCounts := countHostsByZone(nodes, role)
		for zone := range hostCounts {
			if zone != "" && isCritical(zone, hostCounts, role, writeSetSize) {
				rolesByZone[zone] = append(rolesByZone[zone], role)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rolesByZone)) {
		zones = append(zones, CriticalZone{name, rolesByZone[name]})
	}
	return zones
}

func countHostsByZone(nodes []Node, role Role) map[string]int {
	hostCounts, isCounted := map[string]int{}, map[string]bool{}
	for _, node := range nodes {
		if node.HasRole(role) && !node.Draining && !isCounted[node.Host] {
			isCounted[node.Host] = true
			hostCounts[node.Zone]++
		}
	}
	return hostCounts
}

func isCritical(zone string, hostCounts map[string]int, role Role, writeSetSize int) bool {
	toleratedCount := writeSetSize / 2
	// A write set is spread evenly, so each other zone has up to toleratedCount members before zone gets more.
	otherHostCount, otherMemberCount := 0, 0
	for other, count := range hostCounts {
		if other != zone {
			otherHostCount += count
			otherMemberCount += min(count, toleratedCount)
		}
	}
	switch role {
	case RoleLock:
		return otherHostCount <= hostCounts[zone]
	case RoleStorage:
		return otherMemberCount <= toleratedCount && hostCounts[zone] > toleratedCount
	default:
		return otherHostCount == 0
	}
}
