package io.crossvenue.client.admin;

import io.crossvenue.client.trade.ExplainCommand;
import io.crossvenue.client.trade.OrderCommands;
import picocli.CommandLine.Command;

/** The operator's commands. */
@Command(
        name = "admin",
        description = "Watch and change the desk. Needs an operator's key.",
        subcommands = {
            ClusterCommands.Health.class,
            OversightCommands.Orders.class,
            ExplainCommand.class,
            OrderCommands.Cancel.class,
            OversightCommands.History.class,
            DeskCopyCommands.Show.class,
            DeskCopyCommands.Pick.class,
            RiskCommands.KillOn.class,
            RiskCommands.KillOff.class,
            RiskCommands.SetLimits.class,
            OversightCommands.Settle.class,
            SettleLostCommand.class,
            OversightCommands.Resume.class,
            DeskPositionsCommand.class,
            BalancesCommand.class,
            StatementCommand.class,
            ExecutionCommand.class,
            ReconcileCommand.class,
            AdjustmentCommands.Book.class,
            AdjustmentCommands.Undo.class,
            AdjustmentCommands.Show.class,
            ListingCommands.Venues.class,
            ListingCommands.SetVenue.class,
            ListingCommands.RetireVenue.class,
            ListingCommands.SetFee.class,
            ListingCommands.WithdrawFee.class,
            ListingCommands.PutContract.class,
            ListingCommands.SetListing.class,
            ContractCommands.Confirm.class,
            ContractCommands.Resolve.class,
            ContractCommands.Unresolve.class,
            ContractCommands.Retire.class,
            ListingCommands.Upload.class,
            TraderCommands.Traders.class,
            TraderCommands.PutTrader.class,
            TraderCommands.IssueKey.class,
            TraderCommands.RevokeKey.class,
            PlacementCommands.Show.class,
            PlacementCommands.Add.class,
            PlacementCommands.AddShard.class,
            PlacementCommands.Move.class,
            PlacementCommands.Retire.class,
            PlacementCommands.Replicas.class,
            PlacementCommands.SetZones.class,
            ClusterCommands.HandOver.class,
            ClusterCommands.Vouch.class,
            ClusterCommands.Reopen.class,
            ClusterCommands.Waive.class,
            PullCommand.class,
        })
public final class AdminCommand {
    private AdminCommand() {}
}
