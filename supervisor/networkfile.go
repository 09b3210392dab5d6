package supervisor

import (
	"os"

	"pollen.example/pollen/internal/format/netfile"
)

// listNetworkFileWarnings checks the supervisor's file against newestRevision, and the location of the root key.
func (s *Supervisor) listNetworkFileWarnings(newestRevision uint64) (warnings []string) {
	file := (*netfile.Resolved)(s.network).Network()
	if newestRevision > file.Revision {
		warnings = append(warnings, "The network has a newer revision of the network file. Restart the supervisor with that file and its key.")
	} else if file.Revision != 0 && file.Update == nil {
		warnings = append(warnings, `The network file was edited after it was signed, so it does not spread. Run "pollen network update".`)
	}
	if _, err := os.Stat(s.defaultRootKeyFile); err == nil && !file.Supervisor.Address.Addr().IsLoopback() {
		warnings = append(warnings, "The root key is on this machine, where it can be stolen with the supervisor's key. Move "+s.defaultRootKeyFile+" offline.")
	}
	return warnings
}
