//! The parts of each contract's interface that a vault uses.

// The contracts decide how many arguments their functions have.
#![allow(clippy::too_many_arguments)]

use alloy_primitives::{Address, B256, U256, keccak256, uint};
use alloy_sol_types::{SolStruct, SolValue, eip712_domain, sol};

sol! {
    interface Token {
        event Transfer(address indexed from, address indexed to, uint256 value);
        event Approval(address indexed owner, address indexed spender, uint256 value);

        function decimals() returns (uint8);
        function totalSupply() returns (uint256);
        function approve(address spender, uint256 value) returns (bool);
        function balanceOf(address owner) returns (uint256);
        function transfer(address to, uint256 value) returns (bool);
    }

    /// What anyone may do to a simulated token, or to the one that tests deploy.
    interface TestToken {
        function setBalance(address owner, uint256 balance);
        /// With 1, transfers from or to the owner revert. With 2, those to it return false.
        function freeze(address owner, uint8 how);
        function setHabits(uint8 feePercent, bool returnsNothing);
        /// With 1, transfers revert. With 2, they hit an invalid opcode. With 3, `balanceOf` reverts too.
        function pause(uint8 how);
        /// Once anyone is admitted, nobody else may receive it.
        function admit(address holder);
        /// Only a simulated one has this. It then logs a fee and the rest as two transfers, as USDT does.
        function logFees();
    }

    interface Safe {
        event SafeMultiSigTransaction(address to, uint256 value, bytes data, uint8 operation,
            uint256 safeTxGas, uint256 baseGas, uint256 gasPrice, address gasToken,
            address refundReceiver, bytes signatures, bytes additionalInfo);
        event SafeModuleTransaction(address module, address to, uint256 value, bytes data,
            uint8 operation);
        event ExecutionSuccess(bytes32 indexed txHash, uint256 payment);
        event ExecutionFailure(bytes32 indexed txHash, uint256 payment);

        function setup(address[] owners, uint256 threshold, address to, bytes data,
            address fallbackHandler, address paymentToken, uint256 payment, address paymentReceiver);
        function execTransaction(address to, uint256 value, bytes data, uint8 operation,
            uint256 safeTxGas, uint256 baseGas, uint256 gasPrice, address gasToken,
            address refundReceiver, bytes signatures) returns (bool);
        function swapOwner(address previous, address old, address next);
        function nonce() returns (uint256);
        function getOwners() returns (address[]);
        function getThreshold() returns (uint256);
        function getModulesPaginated(address start, uint256 count)
            returns (address[] modules, address next);
        function masterCopy() returns (address);
        function getStorageAt(uint256 slot, uint256 count) returns (bytes);
    }

    /// What its owners may have done by hand. The lists of a Safe show all that these change.
    interface SafeOwners {
        function addOwnerWithThreshold(address owner, uint256 threshold);
        function removeOwner(address previous, address owner, uint256 threshold);
        function changeThreshold(uint256 threshold);
    }

    interface SafeFactory {
        event ProxyCreation(address indexed proxy, address singleton);

        function createProxyWithNonce(address singleton, bytes setup, uint256 salt) returns (address);
    }

    interface AccessManager {
        event OperationScheduled(bytes32 indexed id, uint32 indexed nonce, uint48 ready,
            address caller, address target, bytes data);
        event OperationExecuted(bytes32 indexed id, uint32 indexed nonce);
        event OperationCanceled(bytes32 indexed id, uint32 indexed nonce);
        event RoleGranted(uint64 indexed role, address indexed account, uint32 delay, uint48 since,
            bool isNew);
        event RoleRevoked(uint64 indexed role, address indexed account);
        event RoleAdminChanged(uint64 indexed role, uint64 indexed admin);
        event RoleGuardianChanged(uint64 indexed role, uint64 indexed guardian);
        event RoleGrantDelayChanged(uint64 indexed role, uint32 delay, uint48 since);
        event TargetClosed(address indexed target, bool closed);
        event TargetFunctionRoleUpdated(address indexed target, bytes4 selector, uint64 indexed role);

        function hasRole(uint64 role, address account) returns (bool isMember, uint32 delay);
        function multicall(bytes[] calls);
        function grantRole(uint64 role, address account, uint32 delay);
        function revokeRole(uint64 role, address account);
        function renounceRole(uint64 role, address account);
        function setRoleAdmin(uint64 role, uint64 admin);
        function setRoleGuardian(uint64 role, uint64 guardian);
        function setGrantDelay(uint64 role, uint32 delay);
        function setTargetFunctionRole(address target, bytes4[] selectors, uint64 role);
        function schedule(address target, bytes data, uint48 when);
        function execute(address target, bytes data);
        function cancel(address caller, address target, bytes data);
    }

    struct SafeTx {
        address to;
        uint256 value;
        bytes data;
        uint8 operation;
        uint256 safeTxGas;
        uint256 baseGas;
        uint256 gasPrice;
        address gasToken;
        address refundReceiver;
        uint256 nonce;
    }
}

/// What comes before a Safe's first owner or module in its lists.
pub const SAFE_SENTINEL: Address = Address::with_last_byte(1);
/// Where a Safe stores its guard, which is a contract that it calls before and after each transaction.
pub const SAFE_GUARD_SLOT: U256 =
    uint!(0x4a204f620c8c5ccdca3fd54d003badd85ba500436a431f0cbda4f558c93c34c8_U256);
/// How many seconds after it is ready an AccessManager's request can still be executed.
pub const REQUEST_LIFE: u64 = 7 * 86_400;

impl Safe::execTransactionCall {
    /// What the owners sign. It names the chain and the Safe, so it is good nowhere else.
    pub fn digest(&self, chain_id: u64, safe: Address, nonce: u64) -> B256 {
        let transaction = SafeTx {
            to: self.to,
            value: self.value,
            data: self.data.clone(),
            operation: self.operation,
            safeTxGas: self.safeTxGas,
            baseGas: self.baseGas,
            gasPrice: self.gasPrice,
            gasToken: self.gasToken,
            refundReceiver: self.refundReceiver,
            nonce: U256::from(nonce),
        };
        let domain = eip712_domain! { chain_id: chain_id, verifying_contract: safe, };
        transaction.eip712_signing_hash(&domain)
    }
}

/// An AccessManager's name for a request.
pub fn request_id(caller: Address, target: Address, data: &[u8]) -> B256 {
    keccak256((caller, target, data).abi_encode_params())
}
