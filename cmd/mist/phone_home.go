package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func (f *phoneFlags) addHomeFlag(command *cobra.Command, usagePrefix string) *cobra.Command {
	command.Flags().StringVar(&f.home, "home", "", usagePrefix+"choose the home of this `region`, or \"global\", for good (see docs/regional-homes.md)")
	return command
}

// hasRegionalHome reports whether --home names a region.
func (f *phoneFlags) hasRegionalHome() bool {
	return f.home != "" && !strings.EqualFold(f.home, topology.GlobalHomeName)
}

func printHomeOffer(command *cobra.Command, offer client.HomeOffer) {
	command.PrintErrf("The home of region %s, in place of the global one:\n  What you gain: %s\n  What it costs: %s\n", safetext.Quote(offer.Region), offer.Benefit, offer.Price)
}

// chooseHome reports whether the user accepts the regional home that code offers, by --home or at a prompt.
func chooseHome(command *cobra.Command, flags *phoneFlags, profile *client.Profile, code string) (isAccepted bool, _ error) {
	if flags.home != "" && !flags.hasRegionalHome() {
		return false, nil
	}
	offer, hasOffer, err := profile.ReadHomeOffer(code)
	switch {
	case err != nil:
		return false, err
	case !hasOffer: // The SDK refuses a home that the code does not offer, or that a former member does not have.
		return flags.hasRegionalHome(), nil
	case flags.hasRegionalHome() && !strings.EqualFold(flags.home, offer.Region):
		return false, fmt.Errorf("--home is %s, expected %s, which the invitation offers, or %q", safetext.Quote(flags.home), safetext.Quote(offer.Region), topology.GlobalHomeName)
	}
	printHomeOffer(command, offer)
	switch {
	case flags.hasRegionalHome():
		return true, nil
	case isInteractive(command):
		return promptYesOrNo(command, "Choose this regional home?")
	default:
		command.PrintErrln("Using the global home, because --home names no region.")
		return false, nil
	}
}

// promptYesOrNo takes an empty line for no, and asks again after any unknown answer.
func promptYesOrNo(command *cobra.Command, question string) (bool, error) {
	for {
		answer, err := promptLine(command, question+" [y/N] ", false)
		switch strings.ToLower(strings.TrimSpace(answer)) {
		case "y", "yes":
			return true, err
		case "", "n", "no":
			return false, err
		}
	}
}
