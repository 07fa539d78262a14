// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// A token for tests, with the odd habits of real ones. Anyone may switch them on, or set any balance.
contract TestToken {
    event Transfer(address indexed from, address indexed to, uint256 value);

    uint8 public immutable decimals;
    mapping(address => uint256) public balanceOf;
    /// With 1, transfers from or to the owner revert. With 2, those to it return false.
    mapping(address => uint8) frozen;
    uint8 feePercent;
    bool returnsNothing;

    constructor(uint8 count) {
        decimals = count;
    }

    function setBalance(address owner, uint256 balance) external {
        balanceOf[owner] = balance;
    }

    function freeze(address owner, uint8 how) external {
        frozen[owner] = how;
    }

    function setHabits(uint8 percent, bool isSilent) external {
        (feePercent, returnsNothing) = (percent, isSilent);
    }

    /// It logs the amount before its fee.
    function transfer(address to, uint256 value) external returns (bool) {
        require(frozen[msg.sender] != 1 && frozen[to] != 1, "frozen");
        if (frozen[to] == 2) return false;
        balanceOf[msg.sender] -= value;
        balanceOf[to] += value - (value * feePercent) / 100;
        emit Transfer(msg.sender, to, value);
        if (returnsNothing) {
            assembly { return(0, 0) }
        }
        return true;
    }
}
