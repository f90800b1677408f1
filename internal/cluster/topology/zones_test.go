package topology

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCriticalZones(t *testing.T) {
	for _, test := range []struct {
		// zones has a character for each host; "-" is no zone.
		zones        string
		role         Role
		writeSetSize int
		expected     string
	}{
		{"abc", RoleLock, 3, ""}, {"aac", RoleLock, 3, "a"}, {"aabc", RoleLock, 3, "a"}, {"aabbc", RoleLock, 3, ""}, {"---", RoleLock, 3, ""},
		{"aac", RoleStorage, 3, "a"}, {"aaaabc", RoleStorage, 3, ""}, {"aabb", RoleStorage, 3, "ab"},
		{"aabbc", RoleStorage, 5, ""}, {"aaabc", RoleStorage, 5, "a"}, {"aaaabbc", RoleStorage, 5, ""},
		{"aa", RoleSequencer, 3, "a"}, {"aab", RoleSubmit, 3, ""},
	} {
		var nodes []Node
		for i, zone := range strings.Split(test.zones, "") {
			// A second node on a host adds no failure domain.
			node := Node{Host: fmt.Sprint(i), Zone: strings.Trim(zone, "-"), Roles: []Role{test.role}}
			nodes = append(nodes, node, node)
		}
		nodes = append(nodes, Node{Host: "drained", Zone: "z", Roles: []Role{test.role}, Draining: true})
		actual := ""
		for _, zone := range ListCriticalZones(nodes, test.writeSetSize) {
			require.Equal(t, []Role{test.role}, zone.Roles)
			actual += zone.Name
		}
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
