package main

import (
	"context"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/display"
)

func newCallsCommand() *cobra.Command {
	var tenant string
	list := configureAPICommand(&cobra.Command{Use: "list", Short: "List calls", Args: cobra.NoArgs}, display.WriteCalls,
		func(ctx context.Context, client *api.Client, _ []string) (api.CallPage, error) {
			return client.ListAllCalls(ctx, tenant)
		})
	addTenantFlag(list, &tenant)
	remove := configureAPICommand(
		&cobra.Command{Use: "remove CALL PARTICIPANT", Short: "Remove a participant by their ID", Args: cobra.ExactArgs(2)},
		display.WriteCall,
		func(ctx context.Context, client *api.Client, args []string) (api.CallRecord, error) {
			return client.RemoveParticipant(ctx, args[0], args[1])
		})
	return newCommandGroup("calls", "Create calls of up to eight people, and add and remove participants",
		newCreateCallCommand(), newAddParticipantCommand(), remove, list,
		newCallCommand("inspect", "Show a call's participants and their statuses", http.MethodGet, ""),
		newCallCommand("end", "End a call for everybody", http.MethodDelete, ""))
}

func newCallCommand(name, summary, method, subresource string) *cobra.Command {
	return configureAPICommand(&cobra.Command{Use: name + " CALL", Short: summary, Args: cobra.ExactArgs(1)}, display.WriteCall,
		func(ctx context.Context, client *api.Client, args []string) (api.CallRecord, error) {
			return api.RequestCall[api.CallRecord](ctx, client, method, args[0], subresource, nil)
		})
}

func newCreateCallCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create [CALL]", Short: "Create a call, by default with a random ID, and a token for each participant",
		Example: "  galewright calls create survey-7 --topology sfu --field Ana --expert Ben --expert Chloe", Args: cobra.MaximumNArgs(1),
	}
	var request api.CreateCallRequest
	flags, lifetime := command.Flags(), addLifetimeFlag(command)
	addTenantFlag(command, &request.Tenant)
	flags.StringVar(&request.Topology, "topology", "",
		"direct, for two people and encrypted end to end; sfu, for up to eight; or auto, which switches between them (default: direct, or sfu with --record)")
	flags.BoolVar(&request.Recording, "record", false, "record the call from its start")
	flags.StringVar(&request.Region, "region", "", "`NAME` of the preferred region of the SFU (default: the nearest to the technician)")
	field, experts := flags.String("field", "", "`NAME` of the technician"), flags.StringArray("expert", nil, "`NAME` of an expert; repeat it for each")
	return configureAPICommand(command, display.WriteInvitations,
		func(ctx context.Context, client *api.Client, args []string) (api.Invitations, error) {
			if request.TokenLifetimeSeconds = new(int64(lifetime.Seconds())); len(args) > 0 {
				request.ID = args[0]
			}
			if *field != "" {
				request.Participants = append(request.Participants, api.NewParticipant{Name: *field, Role: "field"})
			}
			for _, name := range *experts {
				request.Participants = append(request.Participants, api.NewParticipant{Name: name, Role: "expert"})
			}
			return client.CreateCall(ctx, request)
		})
}

func newAddParticipantCommand() *cobra.Command {
	command := &cobra.Command{Use: "add CALL NAME", Short: "Add a participant, and issue their token", Args: cobra.ExactArgs(2)}
	var request api.AddParticipantRequest
	lifetime := addLifetimeFlag(command)
	command.Flags().StringVar(&request.Role, "role", "expert", "field or expert")
	command.Flags().StringVar(&request.ID, "id", "", "`ID` of the participant; that of an existing one issues another token (default: random)")
	return configureAPICommand(command, display.WriteInvitations,
		func(ctx context.Context, client *api.Client, args []string) (api.Invitations, error) {
			request.Name, request.TokenLifetimeSeconds = args[1], new(int64(lifetime.Seconds()))
			return client.AddParticipant(ctx, args[0], request)
		})
}
