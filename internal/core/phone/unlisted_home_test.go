package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallToAnUnlistedHomeFetchesTheNewerDirectory(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.directoryVersion, f.signedDirectory = 2, []byte{1}
	_, err := f.phone.Call(f.now, Attempt{Callee: alice.PrivateKey.GetID(), CalleeHome: 1})
	require.NoError(t, err)
	f.run(100 * time.Millisecond)
	require.Equal(t, []string{"directory_fetched"}, f.takeEvents())
}
