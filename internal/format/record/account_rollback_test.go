package record_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

func TestCertificateOfAnEarlierEraSignsOnlyRevisionZero(t *testing.T) {
	networkID, root, device := [32]byte{1}, identity.NewKey(identity.Seed{1}), identity.NewKey(identity.Seed{2})
	signControl := func(sequence uint64, devices ...record.Device) *record.Record {
		control, err := record.SignAccountControl(networkID, root, sequence, record.AccountControl{Devices: devices})
		require.NoError(t, err)
		return control
	}
	listing := signControl(3, record.Device{ID: device.ID(), FirstGeneration: 3})
	signName := func(generation, certified uint64) (*record.Record, error) {
		certificate := &record.Certificate{
			Root: root.ID(), Device: device.ID(), Signature: listing.DecodeAccountControl().Devices[0].Signature, Generation: certified,
		}
		draft := record.Record{Owner: listing.Owner, Name: "a", Sequence: generation << record.GenerationShift, Certificate: certificate}
		signed, err := record.Sign(draft, networkID, device)
		if err != nil {
			return nil, err
		}
		decoded := new(record.Record)
		require.NoError(t, wire.Decode(wire.Encode(signed), decoded))
		return decoded, decoded.Verify(networkID)
	}
	generation := record.GetWriteGeneration(3, 1)
	for _, invalid := range [][2]uint64{{generation, 0}, {generation, 2}, {generation + 1, 3}, {4, 3}, {0, 3}} {
		_, err := signName(invalid[0], invalid[1])
		require.ErrorIs(t, err, record.ErrInvalid, invalid)
	}
	signed, err := signName(generation, 3)
	require.NoError(t, err)
	require.False(t, signed.IsRevokedBy(listing))
	// Its generation is above that of these control records, but no later one has certified it.
	require.True(t, signed.IsRevokedBy(signControl(4)))
	require.True(t, signed.IsRevokedBy(nil))
	next := record.GetNextControlSequence(listing.Sequence, 1)
	require.True(t, signed.IsRevokedBy(signControl(next, record.Device{ID: device.ID(), FirstGeneration: record.GetControlGeneration(next)})))
}
