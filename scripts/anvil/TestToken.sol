// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// A token for tests, with the odd habits of real ones. Anyone may switch them on, or set any balance.
contract TestToken {
    event Transfer(address indexed from, address indexed to, uint256 value);
    event Approval(address indexed owner, address indexed spender, uint256 value);

    uint8 public immutable decimals;
    uint256 public totalSupply;
    mapping(address => uint256) balances;
    /// With 1, transfers from or to the owner revert. With 2, those to it return false.
    mapping(address => uint8) frozen;
    uint8 feePercent;
    bool returnsNothing;
    /// With 1, transfers revert. With 2, they hit an invalid opcode. With 3, `balanceOf` reverts too.
    uint8 paused;
    /// Once anyone is admitted, nobody else may receive it.
    mapping(address => bool) admitted;
    bool hasAllowlist;

    constructor(uint8 count) {
        decimals = count;
    }

    function setBalance(address owner, uint256 balance) external {
        totalSupply = totalSupply + balance - balances[owner];
        balances[owner] = balance;
    }

    function freeze(address owner, uint8 how) external {
        frozen[owner] = how;
    }

    function setHabits(uint8 percent, bool isSilent) external {
        (feePercent, returnsNothing) = (percent, isSilent);
    }

    function pause(uint8 how) external {
        paused = how;
    }

    function admit(address holder) external {
        admitted[holder] = true;
        hasAllowlist = true;
    }

    function balanceOf(address owner) external view returns (uint256) {
        require(paused != 3, "paused");
        return balances[owner];
    }

    /// It only logs, which is all that a vault sees of an allowance.
    function approve(address spender, uint256 value) external returns (bool) {
        emit Approval(msg.sender, spender, value);
        return true;
    }

    /// It logs the amount before its fee.
    function transfer(address to, uint256 value) external returns (bool) {
        if (paused == 2) {
            assembly { invalid() }
        }
        require(paused == 0 && (admitted[to] || !hasAllowlist), "not allowed");
        require(frozen[msg.sender] != 1 && frozen[to] != 1, "frozen");
        if (frozen[to] == 2) return false;
        balances[msg.sender] -= value;
        balances[to] += value - (value * feePercent) / 100;
        emit Transfer(msg.sender, to, value);
        if (returnsNothing) {
            assembly { return(0, 0) }
        }
        return true;
    }
}
