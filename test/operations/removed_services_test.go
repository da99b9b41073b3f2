package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
)

func TestRemovedServiceReturnsWithANewSecret(t *testing.T) {
	for file, configureService := range map[string]func(spec *topologyfile.Spec, generation uint8){
		servicefile.PushGatewayName: func(spec *topologyfile.Spec, generation uint8) { spec.Push = newPushSpec(generation) },
		authority.TURNSecretFile: func(spec *topologyfile.Spec, generation uint8) {
			spec.TURNServers, spec.TURNSecretGeneration = []topologyfile.TURNServerSpec{{URLs: []string{"turn:192.0.2.1"}}}, generation
		},
	} {
		for _, restoredBackup := range []string{"none", "before the service", "with the service"} {
			t.Run(fmt.Sprintf("%s, backup %s", file, restoredBackup), func(t *testing.T) {
				d := newDeployment(t)
				backups := map[string]string{"before the service": d.readFile(stateFile)}
				configureService(d.spec, 0)
				d.publishTopology()
				withdrawn := d.readFile(file)
				backups["with the service"] = d.readFile(stateFile)
				d.spec.Push, d.spec.TURNServers = nil, nil
				d.publishTopology()
				if backup, found := backups[restoredBackup]; found {
					d.restoreAndRecover(backup)
				}
				d.publishTopology()

				configureService(d.spec, 0)
				d.requireRefusal("generation: is 0, expected at least the published 1", "sign", d.writeTopology(), "--output", d.path)
				configureService(d.spec, 1)
				d.publishTopology()
				require.NotEqual(t, withdrawn, d.readFile(file))
			})
		}
	}
}
