// Package multisigcmd implements "proofrelay multisig", the commands of a k-of-n account.
//
// The steps exchange files, so that members can sign offline. "create" writes the account file, and "build" an unsigned
// transaction. Each member checks it with "inspect" and writes an approval with "sign". "combine" joins the approvals
// into a signed transaction, which "proofrelay submit" sends.
package multisigcmd
