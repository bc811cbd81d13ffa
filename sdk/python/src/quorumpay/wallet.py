"""A wallet that pays exactly once and never signs two transfers for one sequence.

Two signed transfers for one sequence can lock an account for good. These rules prevent that:

- A transfer is durable before it is sent, and stays pending until a certificate closes its slot.
- A transfer is signed only if a proven lower bound of the balance covers it, so the wallet never
  has a reason to replace it.
- After opening, the wallet signs nothing until a survey of a quorum of validators shows no transfer
  that it does not know. Such a transfer proves that this is an outdated copy, which signs nothing
  more until it is restored.
"""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal, Self

from .certificate import Certificate
from .client import Account, Client, SlotReport, SupersededError
from .crypto import SigningKey
from .errors import GatewayError, QuorumPayError, WalletError
from .state import KeyOrigin, Payment, Receipt, Result, WalletState
from .store import Store

# About the time that validators need to apply a certificate. It doubles after each failure.
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 2.0
# The gateway distributes each certificate, and the next transfer's certificate implies the
# acknowledgment. So a wallet that pays again within this time delivers none itself.
_DELIVERY_DELAY_S = 1.0

_RestorePolicy = Literal["all_validators", "quorum"]


@dataclass(frozen=True)
class Progress:
    """A summary of a wallet's state."""

    next_sequence: int
    # A lower bound of the balance, before the unfinished payments.
    proven_balance: int
    unfinished_count: int
    # Certificates that a quorum has not acknowledged yet.
    undelivered_count: int
    needs_restore: bool
    # Why the last attempt achieved nothing. The wallet retries.
    obstacle: GatewayError | None


class Wallet:
    """One account's wallet. Share it between threads: concurrent payments leave as one transfer.

    A background thread retries until the network answers. A `timeout_s` ends only the caller's
    wait, with `WalletError("timeout")`: a queued payment is still made, after a restart too.
    """

    def __init__(
        self, client: Client, key: SigningKey, store: Store, *, origin: KeyOrigin = "imported"
    ) -> None:
        """Takes ownership of `store`, and resumes its unfinished payments.

        `origin` matters only for an empty store. Pass "generated" if the key has never signed.
        With "imported", the wallet signs nothing until `restore` has succeeded.
        """
        try:
            self._state = WalletState(client.network, key, store, origin)
            self._state.commit()
        except BaseException:
            store.close()
            raise
        self.address = self._state.header.address
        self._client, self._key, self._store = client, key, store
        self._condition = threading.Condition()
        self._futures: dict[str, Future[Receipt]] = {}
        self._stop_reason: WalletError | None = None
        self._obstacle: GatewayError | None = None
        self._restore_policy: _RestorePolicy | None = None
        # A survey is due while the number of the last request exceeds that of the last success.
        self._requested_survey, self._completed_survey = 1, 0
        # While a transfer stays pending, submissions alternate with surveys, which find the cause.
        self._is_submission_due = True
        self._retry_delay_s, self._retry_time, self._delivery_time = _MIN_RETRY_DELAY_S, 0.0, 0.0
        self._worker = threading.Thread(target=self._run_worker, name="quorumpay", daemon=True)
        self._worker.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def pay(self, payment: Payment, timeout_s: float | None = None) -> Receipt:
        """Makes `payment` unless its key is used, and returns its receipt once it is final."""
        [future] = self.enqueue([payment])
        self._wait_until(future.done, timeout_s)
        return future.result()

    def enqueue(self, payments: Sequence[Payment]) -> list[Future[Receipt]]:
        """Durably queues all of `payments` or none. The futures cannot be cancelled."""
        payments, futures = list(payments), []
        with self._update_state() as state:
            for payment, result in zip(payments, state.enqueue_payments(payments), strict=True):
                future: Future[Receipt] = Future()
                future.set_running_or_notify_cancel()
                if result is None:
                    future = self._futures.setdefault(payment.key, future)
                else:
                    _settle_future(future, result)
                futures.append(future)
        return futures

    def synchronize(self, timeout_s: float | None = None) -> Progress:
        """Waits until no payment is unfinished and the proven balance is fresh."""
        self._wait_until(lambda: not self._state.queue, timeout_s)
        with self._update_state():
            number = self._requested_survey = self._requested_survey + 1
        header = self._state.header
        self._wait_until(
            lambda: self._completed_survey >= number or header.needs_restore, timeout_s
        )
        if (progress := self.get_progress()).needs_restore:
            raise WalletError("needs_restore", "the wallet is an outdated copy or an imported key")
        return progress

    def restore(self, *, accept_quorum: bool = False, timeout_s: float | None = None) -> Progress:
        """Finds the account's sequence, and completes a transfer that a validator has locked.

        It needs a reply from every validator through every gateway. `accept_quorum` is the user's
        confirmation to go on with fewer, which may miss a pending transfer.
        """
        with self._update_state():
            self._restore_policy = "quorum" if accept_quorum else "all_validators"
        self._wait_until(lambda: self._restore_policy is None, timeout_s)
        if (progress := self.get_progress()).needs_restore:
            detail = "a validator or gateway did not answer, and may know a pending transfer"
            raise WalletError("restore_unconfirmed", detail)
        return progress

    def receive_certificate(self, certificate: Certificate, timeout_s: float | None = None) -> None:
        """Stores the certificate of a payment to this account, and waits until it is delivered."""
        certificate.verify(self._client.network)
        with self._update_state() as state:
            state.receive_certificate(certificate)
        self.deliver_certificates(timeout_s)

    def deliver_certificates(self, timeout_s: float | None = None) -> None:
        """Waits until a quorum has acknowledged every certificate. Call it before exiting."""
        with self._update_state():
            self._delivery_time = 0.0
        self._wait_until(lambda: self._state.count_undelivered() == 0, timeout_s)

    def get_progress(self) -> Progress:
        with self._update_state() as state:
            return Progress(
                state.header.next_sequence,
                state.header.proven_balance,
                len(state.queue),
                state.count_undelivered(),
                state.header.needs_restore,
                self._obstacle,
            )

    def close(self) -> None:
        """Waits for the request in flight and closes the store. Unfinished payments stay queued."""
        self._stop(WalletError("stopped", "the wallet is closed"))
        self._worker.join()
        self._store.close()

    @contextmanager
    def _update_state(self) -> Iterator[WalletState]:
        """Holds the lock, and commits before any change is visible outside.

        The package's own exceptions precede any change. After another, the state in memory may
        differ from the store, so the wallet stops.
        """
        with self._condition:
            if self._stop_reason:
                raise self._stop_reason
            try:
                yield self._state
            except BaseException as error:
                is_corrupt = isinstance(error, WalletError) and error.code == "corrupt_store"
                if is_corrupt or not isinstance(error, QuorumPayError):
                    self._stop(error)
                raise
            try:
                results = self._state.commit()
            except BaseException as error:
                raise self._stop(error) from None
            for key, result in results:
                if future := self._futures.pop(key, None):
                    _settle_future(future, result)
            self._condition.notify_all()

    def _stop(self, cause: BaseException) -> WalletError:
        reason = cause if isinstance(cause, WalletError) else WalletError("stopped", repr(cause))
        with self._condition:
            self._stop_reason = self._stop_reason or reason
            while self._futures:
                _settle_future(self._futures.popitem()[1], self._stop_reason)
            self._condition.notify_all()
            return self._stop_reason

    def _wait_until(self, is_done: Callable[[], bool], timeout_s: float | None) -> None:
        with self._condition:
            if not self._condition.wait_for(lambda: self._stop_reason or is_done(), timeout_s):
                detail = f"not finished after {timeout_s} s; the last obstacle was {self._obstacle}"
                raise WalletError("timeout", detail)
            if self._stop_reason:
                raise self._stop_reason

    def _run_worker(self) -> None:
        try:
            while True:
                action = self._wait_for_action()
                try:
                    action()
                except GatewayError as obstacle:
                    self._record_obstacle(obstacle)
        except Exception as error:
            self._stop(error)

    def _wait_for_action(self) -> Callable[[], None]:
        with self._condition:
            while not self._stop_reason:
                now, state = time.monotonic(), self._state
                needs_survey = self._completed_survey < self._requested_survey
                has_work = not state.header.needs_restore and (needs_survey or state.queue)
                schedule = []
                if state.count_undelivered():
                    schedule.append((self._delivery_time, self._deliver_certificates))
                if has_work or self._restore_policy:
                    schedule.append((self._retry_time, self._advance_queue))
                for due_time, action in schedule:
                    if due_time <= now:
                        return action
                self._condition.wait(min((entry[0] - now for entry in schedule), default=None))
            raise self._stop_reason

    def _record_obstacle(self, obstacle: GatewayError) -> None:
        self._client.switch_gateway()
        with self._update_state():
            self._obstacle = obstacle
            self._retry_time = time.monotonic() + max(self._retry_delay_s, obstacle.retry_after_s)
            self._retry_delay_s = min(2 * self._retry_delay_s, _MAX_RETRY_DELAY_S)

    def _advance_queue(self) -> None:
        with self._update_state() as state:
            if state.pending is None and self._completed_survey == self._requested_survey:
                state.sign_funded_payments()
                self._is_submission_due = True
            signed = state.pending if self._is_submission_due else None
            self._is_submission_due = signed is None
        if signed is None:
            return self._survey_validators()
        try:
            certificate = self._client.submit_transfer(signed)
        except SupersededError as superseded:
            certificate = superseded.certificate
        with self._update_state() as state:
            state.record_certificate(certificate)
            self._obstacle, self._retry_delay_s = None, _MIN_RETRY_DELAY_S
            if not state.received:
                self._delivery_time = time.monotonic() + _DELIVERY_DELAY_S
        return None

    def _survey_validators(self) -> None:
        with self._update_state() as state:
            sequence, queue_end = state.header.next_sequence, state.header.queue_end
            number, policy = self._requested_survey, self._restore_policy
        accounts = self._client.read_signed_accounts(self.address, sequence)
        if policy:
            reports = self._client.query_slot_at_all_gateways(self._key, sequence)
        else:
            reports = [self._client.query_slot(self._key, sequence)]
        with self._update_state() as state:
            balance = self._apply_findings(state, accounts, reports)
            if balance is not None and state.pending is None:
                state.record_balance(balance, queue_end)
                self._completed_survey = number
                self._obstacle, self._retry_delay_s = None, _MIN_RETRY_DELAY_S
                if policy == "quorum" or (policy and self._is_complete(reports)):
                    state.header.needs_restore = False
                if policy == self._restore_policy:
                    self._restore_policy = None
            is_stalled = balance is None and state.header.next_sequence == sequence
        if is_stalled:
            detail = f"fewer than a quorum of validators are at sequence {sequence}"
            raise GatewayError("sequence_not_reached", detail)

    def _apply_findings(
        self, state: WalletState, accounts: list[Account], reports: list[SlotReport]
    ) -> int | None:
        """Records what other copies did. Returns the proven balance if a quorum is at the slot."""
        network, sequence = self._client.network, state.header.next_sequence
        # At least one of the f + 1 highest values is an honest validator's.
        sequences = sorted((account.next_sequence for account in accounts), reverse=True)
        # The pending transfer may have used one sequence, and its resubmission will tell.
        if sequences[network.max_faulty] > sequence + (state.pending is not None):
            state.skip_to_sequence(sequences[network.max_faulty])
            return None
        state.adopt_locked_transfers([signed for report in reports for signed in report.transfers])
        balances = [account.balance for account in accounts if account.next_sequence == sequence]
        open_counts = (item.reply_count - item.applied_count - item.gap_count for item in reports)
        if min(len(balances), max(open_counts, default=0)) < network.quorum:
            return None
        return sorted(balances, reverse=True)[network.max_faulty]

    def _is_complete(self, reports: list[SlotReport]) -> bool:
        counts = [report.reply_count - report.applied_count for report in reports]
        validator_count = len(self._client.network.validator_keys)
        return counts == [validator_count] * len(self._client.gateway_urls)

    def _deliver_certificates(self) -> None:
        with self._update_state() as state:
            certificates = state.read_undelivered()
        try:
            for certificate in certificates:
                self._client.submit_certificate(certificate)
                with self._update_state() as state:
                    state.record_acknowledgment(certificate)
        except GatewayError:
            with self._update_state():
                self._delivery_time = time.monotonic() + _DELIVERY_DELAY_S
            raise


def _settle_future(future: Future[Receipt], result: Result) -> None:
    if isinstance(result, Receipt):
        future.set_result(result)
    else:
        future.set_exception(result)
