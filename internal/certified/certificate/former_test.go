package certificate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two colluders have left the group. With three members, they sign under the header that still holds them,
// while the other four members are a majority that a recovery may have replaced.
func TestFormerMembersDoNotCountAsSigners(t *testing.T) {
	table, current := endorseTable(t, new(KeyTable), makeConfig(0, 1, 2, 3, 4, 5, 6)), makeConfig(7, 8, 2, 3, 4, 5, 6)
	current.Epoch++
	require.Error(t, certifyState(table, 0b0011111, current).Verify(network, table.GetHeader()), "three of seven members have certified")
	require.NoError(t, certifyState(table, 0b0111111, current).Verify(network, table.GetHeader()))
}
