package ring

import (
	"crypto/sha256"
	"encoding/binary"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// loadingTag is a tag in Config.Extensions.
	loadingTag = 13

	openDomain = "pollen open v1\x00"
)

// noFields is the value of an extension that only has to be present.
var noFields = wire.Func(func(*wire.Codec) {})

// IsLoading reports whether c belongs to a reset whose loader has not opened the range. Such a group
// changes its members as usual, but answers no read and stores only the loader's records.
func (c *Config) IsLoading() bool { return c.Extensions.Get(loadingTag, noFields) }

// SetLoading sets IsLoading of a draft.
func (c *Config) SetLoading(isLoading bool) {
	var value wire.Value
	if isLoading {
		value = noFields
	}
	c.Extensions = c.Extensions.With(loadingTag, value)
}

// SignOpen permits the loading group of config to serve, in whichever epoch it is.
func SignOpen(loaderKey *identity.Key, config *Config) identity.Signature {
	return signHash(loaderKey, openDomain, config.hashOpenSubject())
}

// VerifyOpen reports whether signature is the result of SignOpen for config and the loader key of its reset.
func (l *ResetList) VerifyOpen(config *Config, signature identity.Signature) bool {
	latest := l.FindLatest(config.Prefix)
	return latest != nil && latest.LoaderKey.Verify(buildSignedMessage(openDomain, config.hashOpenSubject()), signature)
}

func (c *Config) hashOpenSubject() Hash {
	return sha256.Sum256(wire.Append(binary.BigEndian.AppendUint32(c.NetworkID[:], c.ResetNumber()), &c.Prefix))
}
