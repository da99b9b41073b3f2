package main

import (
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// webCommands builds the subcommands of `mist web`, which share its flags.
type webCommands struct {
	sourceDirectory  string
	translationPaths []string
}

func newWebCommand() *cobra.Command {
	w := new(webCommands)
	command := newParentCommand("web", "Build or try the web phone; these commands need Go", w.newBuildCommand(), w.newLocalCommand(), w.newPackageCommand())
	command.PersistentFlags().StringVar(&w.sourceDirectory, "source", "", "`directory` of mist's sources (default: the one that this program was compiled from)")
	return command
}

func (w *webCommands) addTranslationFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&w.translationPaths, "translation", nil, "add the strings in this `file`, named after its language as in ar.json (repeatable)")
}

func (w *webCommands) readSource() (webphone.Source, webphone.Translations, error) {
	source, err := webphone.FindSource(w.sourceDirectory)
	if err != nil {
		return "", nil, err
	}
	translations, err := source.ReadTranslations(w.translationPaths)
	return source, translations, err
}

func addWebOutputFlag(command *cobra.Command) *string {
	directory := command.Flags().String("output", "", "`directory` for the files")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return directory
}

// reencodeBootstrap keeps whatever else the input holds, such as the private key of an export, off the web.
func reencodeBootstrap(contents []byte) ([]byte, error) {
	if _, err := pki.ParseBootstrap(contents); err != nil {
		return nil, err
	}
	body, err := textfile.DecodePEM(contents, topology.BootstrapBlockType)
	return pem.EncodeToMemory(&pem.Block{Type: topology.BootstrapBlockType, Bytes: body}), err
}

func (w *webCommands) newBuildCommand() *cobra.Command {
	command := &cobra.Command{Use: "build --bootstrap FILE --output DIR", Short: "Write the static files of a network's web phone", Args: cobra.NoArgs}
	outputDirectory, bootstrapPath := addWebOutputFlag(command), command.Flags().String("bootstrap", "", "the network's bootstrap `file`")
	cobra.CheckErr(command.MarkFlagRequired("bootstrap"))
	w.addTranslationFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, translations, sourceErr := w.readSource()
		bootstrap, bootstrapErr := parseInput(command, *bootstrapPath, reencodeBootstrap)
		if err := errors.Join(sourceErr, bootstrapErr); err != nil {
			return err
		}
		if err := checkOutputs("", nil, map[string]string{"--output": filepath.Join(*outputDirectory, webphone.PageFile)}); err != nil {
			return err
		}
		command.PrintErrln("Compiling and compressing, which takes about a minute")
		files, err := source.BuildSite(command.Context(), webphone.Options{Bootstrap: bootstrap, Translations: translations})
		if err == nil {
			err = files.AddCompressedCopies()
		}
		if err != nil {
			return markFailure(err)
		}
		files[webphone.ChecksumFile] = files.FormatChecksums()
		if err := files.Write(*outputDirectory); err != nil {
			return markFailure(err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %d files to %s. The SHA-256 of %s is %x\n", len(files), *outputDirectory, webphone.ChecksumFile, sha256.Sum256(files[webphone.ChecksumFile]))
		return nil
	}
	return command
}

func (w *webCommands) newPackageCommand() *cobra.Command {
	command := &cobra.Command{Use: "package --output DIR", Short: "Write the npm package of the SDK's bindings for browsers", Args: cobra.NoArgs}
	outputDirectory := addWebOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := webphone.FindSource(w.sourceDirectory)
		if err != nil {
			return err
		}
		files, err := source.BuildPackage(command.Context())
		if err == nil {
			err = files.Write(*outputDirectory)
		}
		return markFailure(err)
	}
	return command
}

func (w *webCommands) newLocalCommand() *cobra.Command {
	command := &cobra.Command{Use: "local", Short: "Start a test network, and print two links that can call each other", Args: cobra.NoArgs}
	w.addTranslationFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, translations, err := w.readSource()
		if err != nil {
			return err
		}
		err = runLocalWebPhone(command, source, translations)
		if command.Context().Err() != nil {
			return nil //nolint:nilerr // An interrupt is the normal way to stop, also during start-up.
		}
		return markFailure(err)
	}
	return command
}
