package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"pollen.example/pollen"
)

// entityTagsPattern matches the value of If-Match and If-None-Match (RFC 9110, section 13.1).
var entityTagsPattern = regexp.MustCompile(`^[ \t,]*((\*|(W/)?"[^"]*")[ \t]*(,[ \t,]*|$))+$`)

// parsePrecondition returns the option that evaluates the conditional headers of a write, or none if r has none.
func parsePrecondition(r *http.Request) ([]pollen.WriteOption, error) {
	required, excluded := r.Header.Values("If-Match"), r.Header.Values("If-None-Match")
	if len(required) == 0 && len(excluded) == 0 {
		return nil, nil
	}
	for _, name := range []string{"If-Match", "If-None-Match"} {
		for _, value := range r.Header.Values(name) {
			if !entityTagsPattern.MatchString(value) {
				return nil, newBadRequest("%s is %.200q, expected * or a hash in double quotes, as in ETag", name, value)
			}
		}
	}
	if len(required) == 0 && slices.Contains(excluded, "*") {
		return []pollen.WriteOption{pollen.IfAbsent()}, nil
	}
	return []pollen.WriteOption{pollen.WithPrecondition(func(current *pollen.Record) error {
		switch {
		case current == nil && len(required) > 0:
			return errors.New("the name has no value, so If-Match does not hold")
		case current == nil:
			return nil
		case len(required) > 0 && !matchETag(required, formatETag(current.Hash()), ""):
			return fmt.Errorf("the current version is %s, but If-Match is %.200s", current.Hash(), strings.Join(required, ", "))
		case matchETag(excluded, formatETag(current.Hash()), weakPrefix):
			return fmt.Errorf("the current version is %s, which If-None-Match excludes", current.Hash())
		}
		return nil
	})}, nil
}
