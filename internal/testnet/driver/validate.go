package driver

import (
	"errors"
	"fmt"

	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/scenario"
)

// ValidateAttack checks the keys of attack that depend on the colluders' tactics.
func ValidateAttack(attack *scenario.Attack) error {
	for index, name := range attack.Strategies {
		if !adversary.IsKnownName(name) {
			return fmt.Errorf("attack.strategies[%d]: unsupported value %q, expected a strategy or one of the tactics %v", index, name, adversary.ListTactics())
		}
	}
	if attack.DelayMilliseconds == nil && adversary.SelectsTactic(attack.Strategies, "delay_reply") {
		return errors.New("attack.delay_ms: the strategy delay requires this key")
	}
	return nil
}

// noteUnusedKeys reports attack.delay_ms without its strategy. That is no error, so that a file
// can be narrowed to one tactic by editing attack.strategies alone.
func (d *driver) noteUnusedKeys() {
	if attack := d.scenario.Attack; attack.DelayMilliseconds != nil && !adversary.SelectsTactic(attack.Strategies, "delay_reply") {
		d.measured.Notes = append(d.measured.Notes, "attack.delay_ms has no effect without the strategy delay")
	}
}
