use super::*;

const CLEAN: &str = r#"0s {"BTC": 116955}, 1m {"BTC": 116896.5}"#;

fn btc() -> Format {
    Format { market: Some("btc".into()), ..Format::default() }
}

fn read(text: &str, format: &Format) -> Result<String, String> {
    let table = parse(text, format)?;
    let rows = table.rows().map(|row| format!("{} {:?}", row.after, row.prices));
    Ok(rows.collect::<Vec<_>>().join(", "))
}

#[test]
fn files_as_people_save_them_read_like_the_clean_one() {
    for text in [
        "time,price\n1760128200,116955\n1760128260,116896.5\n",
        "\u{feff}time,price\r\n1760128200,116955\r\n\r\n,\r\n1760128260,116896.5",
        "Bitstamp, October\n\n\"Price\";\"Time\";volume\r116955;1760128200.0;3\r116896.50; 1760128260 ;4\r",
        "time,BTC\n2025-10-11T02:00:00+05:30,116955\n2025-10-10T16:31:00-0400,116896.5\n",
        "time\tBTC\t\n2025-10-10 20:30:00\t116955\t\n2025-10-10T20:31:00Z\t116896.5\t\n",
        "time;price\n13.10.2025 20:30;116.955\n13.10.2025 20:31;116.896,50\n",
        "time,price\n0,116955\n60,116896.5\n",
        "t,T,s,i,o,c\n1760128200000,1760128259999,BTC,1m,1,116955\n\
         1760128260000,1760128319999,BTC,1m,1,116896.5\n",
        "time,BTC,ETH\n0,116955,4010\n60,116896.5,4017\n",
    ] {
        assert_eq!(read(text, &btc()).as_deref(), Ok(CLEAN), "{text:?}");
    }
}

#[test]
fn bars_read_as_their_closing_prices() {
    for text in [
        // No headings, and times in seconds, milliseconds and microseconds.
        "1760128200,116000,117000,115000,116955,0.1,1\n1760128260,116955,116955,116800,116896.5,2,4\n",
        "1760128200000,116000.00000000,117000.0,115000.0,116955.00000000,5,1760128259999,0\n\
         1760128260000000,116955.0,116955.0,116800.0,116896.50000000,5,1760128319999999,0\n",
        // The low before the open, and the newest first.
        "1760128260,116800,116955,116955,116896.5,2\n1760128200,115000,117000,116000,116955,1\n",
        "2025.10.10,20:30,116000,117000,115000,116955,7\n2025.10.10,20:31,116955,116955,116800,116896.5,9\n",
        "time,open,high,low,close,Plot,Plot\n1760128200,1,1,1,116955,NaN,\n1760128260,1,1,1,116896.5,2,3\n",
        "open_time,open,close,close_time\n1760128200000,1,116955,9\n1760128260000,1,116896.5,9\n",
        "https://example.com\nunix,date,symbol,close\n1760128260,2025-10-10,BTC/USD,116896.5\n\
         1760128200000,2025-10-10,BTC/USD,116955\nDownloaded today\n",
        "<DATE>\t<TIME>\t<CLOSE>\n2025.10.10\t23:59:00\t116955\n2025.10.11\t00:00:00\t116896.5\n",
        "Date,Close,Adj Close\n2025-10-10 20:30,116954.9999999,1\n\
         2025-10-10 20:31 UTC,116896.50000000001,1\n",
        "Date,Close/Last\n10/13/2025 8:31 PM,\"$116,896.50\"\n10/13/2025 8:30 PM,\"$116,955\"\n",
        "Date,Close\n202510102359,116955\n202510110000,116896.5\n",
        // Two files joined, and local times on either side of a change of the clocks.
        "open_time,close\n1760128200000,116955\n\u{feff}open_time,close\n1760128260000,116896.5\n",
        "Local time,Close\n26.10.2025 02:59:00.000 GMT+0200,116955\n\
         26.10.2025 02:00:00.000 GMT+0100,116896.5\n",
    ] {
        assert_eq!(read(text, &btc()).as_deref(), Ok(CLEAN), "{text:?}");
        let advice = read(text, &Format::default()).unwrap_err();
        assert!(advice.ends_with("with --market NAME"), "{text:?} gave {advice:?}");
    }
}

#[test]
fn a_table_has_a_column_for_each_market() {
    let text = "Date,btc,ETH\n\"Oct 10, 2025\",116.955,\n\"Oct 12, 2025\",,4010.5\n";
    let rows = r#"0s {"BTC": 116.955}, 2days {"ETH": 4010.5}"#;
    assert_eq!(read(text, &Format::default()).as_deref(), Ok(rows));
}

#[test]
fn a_row_that_lacks_a_cell_is_refused() {
    for (text, format) in [
        ("time,BTC,ETH,SOL\n1,90000,4000,200\n2,4001,201\n", Format::default()),
        ("time,open,close,volume\n1,5,6,900\n2,7,901\n", btc()),
        ("title\n1760128200,5,9,1,6,7\n1760128260,5,9,6,7\n", btc()),
    ] {
        let error = read(text, &format).unwrap_err();
        assert!(error.starts_with("line 3: this row has"), "{text:?} gave {error:?}");
    }
    let text = "time,price,note\n0,116955,opening\n60,116896.5\n";
    assert_eq!(read(text, &btc()).as_deref(), Ok(CLEAN));
}

#[test]
fn a_zone_without_an_offset_is_not_taken_for_utc() {
    let file = |time| format!("time,price\n2025-10-10T20:30Z,116955\n{time},116896.5\n");
    let error = read(&file("2025-10-10T16:31:00[America/New_York]"), &btc()).unwrap_err();
    assert!(error.starts_with("line 3: this time names a zone"), "{error}");
    let rows = read(&file("2025-10-10T16:31:00-04:00[America/New_York]"), &btc());
    assert_eq!(rows.as_deref(), Ok(CLEAN));
}

#[test]
fn a_file_in_utf_16_reads_like_the_clean_one() {
    let units = "\u{feff}time\tprice\r\n0\t116955\r\n60\t116896.5\r\n".encode_utf16();
    let clean = parse("time,price\n0,116955\n60,116896.5\n", &btc()).unwrap();
    for bytes in [u16::to_le_bytes, u16::to_be_bytes] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, Vec::from_iter(units.clone().flat_map(bytes))).unwrap();
        assert!(super::read(file.path(), &btc()).unwrap().rows().eq(clean.rows()));
    }
}

#[test]
fn headings_may_take_several_rows() {
    let rows = "Date,,\r\n2025-10-10 20:30,7,116955\r\n2025-10-10 20:31,8,116896.5\r\n";
    for headings in [
        "Price,Open,Close\r\nTicker,BTC-USD,BTC-USD\r\n",
        "Ticker,BTC-USD,BTC-USD\nPrice,Open,Close\n",
        "Price,Close,Close\nTicker,ETH,BTC\n",
    ] {
        assert_eq!(read(&format!("{headings}{rows}"), &btc()).as_deref(), Ok(CLEAN), "{headings}");
    }
    let two_tickers = format!("Price,Open,Close\nTicker,ETH-USD,BTC-USD\n{rows}");
    assert!(read(&two_tickers, &btc()).unwrap_err().contains("--column"));
    let column = Format { column: Some("Close BTC-USD".into()), ..btc() };
    assert_eq!(read(&two_tickers, &column).as_deref(), Ok(CLEAN));
}

#[test]
fn a_row_with_no_price_ends_the_one_before() {
    let rows = r#"0s {}, 1m {"BTC": 5}, 2m {}, 3m {"BTC": 6}"#;
    for (headings, missing) in [("time,BTC", ""), ("Date,Close", "null"), ("ts,close", "NaN")] {
        let text = format!(
            "{headings}\n1760128200,{missing}\n1760128260,5\n1760128320,{missing}\n1760128380,6\n"
        );
        assert_eq!(read(&text, &btc()).as_deref(), Ok(rows), "{text:?}");
    }
}

#[test]
fn headings_count_whatever_the_time_is_called() {
    for text in [
        "ts,close,high,low,open\n1760128200,116955,117000,116800,116900\n1760128260,116896.5,117000,116800,116955\n",
        "Title\n,price,high,low,vwap\n# note\n\n1760128200,116955,117000,116800,116900\n1760128260,116896.5,117000,116800,116955\n",
        "t,c,h,l,o\n1760128200,116955,117000,116800,116900\n1760128260,116896.5,117000,116800,116955\n",
        "Datum;Zeit;Close\n13.10.2025;20:30;116955\n13.10.2025;20:31;116896,5\n",
        "Datum;Kurs\n13.10.2025 20:30;116955\n13.10.2025 20:31;116896,5\n",
        "Bitstamp, October\n1760128200,116000,117000,115000,116955\n1760128260,116955,116955,116800,116896.5\n",
        "time,market_cap,price\n1760128200,7,116955\n1760128260,8,116896.5\n",
        "time,side,price\n1760128200,buy,116955\n1760128260,sell,116896.5\n\"Prices are\nindicative\"\n",
    ] {
        assert_eq!(read(text, &btc()).as_deref(), Ok(CLEAN), "{text:?}");
    }
}

#[test]
fn a_file_that_would_be_misread_is_refused() {
    for (text, why) in [
        ("Datum;Schluss;Hoch;Tief;Start\n13.10.2025;5;9;1;6\n", "line 1: say which column"),
        ("ts,ETH\n1760128200,4010\n", "line 1: say which column"),
        ("time,symbol,price\n1,XBT,5\n1,ETH,6\n", r#"line 3: there are rows for both "XBT" and"#),
        ("time,instrument_name,price\n1,XBTUSD,5\n2,ETHUSD,6\n", "line 3: there are rows for both"),
        ("time,id,price\n1,tBTCUSD,5\n2,tETHUSD,6\n", "line 3: there are rows for both"),
        ("time,wer,price\n1,Bitcoin,90\n2,Ether,4\n", "line 3: there are rows for both"),
        ("ts,close,high,low,open\nunits,,,,\n1760128200,5,9,1,6\n", "line 2: \"units\" is not a"),
        ("time,what,price\n1,ETH-USD,5\n2,BTC-USD,6\n", "line 3: there are rows for both"),
        ("1760128200,5,9,1,6,BTC\n1760128260,5,9,1,6,ETH\n", "line 2: there are rows for both"),
        ("time,price\n1,5\n\"Feed restarted\n2,6\n3,7\n", "line 3: a quotation mark"),
        ("time,price,note\n1,5,\"a\n2,6,\n3,7,b\"\n4,8,\n", "line 2: a quotation mark"),
        ("time,price\n45940.854167,5\n45940.854861,6\n", "its times may be seconds or"),
        ("date,price\n25-10-11,5\n25-10-12,6\n", r#"line 2: "25-10-11" can be read in two ways"#),
    ] {
        let error = read(text, &btc()).unwrap_err();
        assert!(error.starts_with(why), "{text:?} gave {error:?}");
    }
    let format = Format { dates: Some(DateOrder::YearFirst), ..btc() };
    let rows = read("date,price\n25-10-11,5\n25-10-12,6\n", &format);
    assert_eq!(rows.as_deref(), Ok(r#"0s {"BTC": 5}, 1day {"BTC": 6}"#));
}

#[test]
fn a_file_whose_rows_all_fit_is_refused_if_it_may_mean_something_else() {
    let table = Format::default;
    for (text, format, why) in [
        ("time,BTC\n1,90010\n2,900", table(), "it may be cut off"),
        ("time,ETH,BTC\n1,5,99999\n2,5,10000", table(), "it may be cut off"),
        ("time,price\n1,0.95\n2,1\n3,0.9", btc(), "it may be cut off"),
        ("time,BTC\n2025013123,5\n2025020100,6\n", table(), "its times may be Unix seconds or"),
        ("1760128200,5,6,6,5\n1760128260,6,8,8,6\n", btc(), "say which column"),
        ("time,BTC,note\n1,999\n2,1,001.5\n", table(), "line 3: 1,001.5 may be one price"),
        ("time,price,note\n1,999\n2,1,001.5\n", btc(), "line 3: 1,001.5 may be one price"),
    ] {
        let read = read(text, &format);
        assert!(read.as_ref().is_err_and(|it| it.starts_with(why)), "{text:?} gave {read:?}");
    }
    let noted = "time,BTC,note\n0,116955,opening\n60,116896.5,7";
    assert_eq!(read(noted, &table()).as_deref(), Ok(CLEAN));
}

#[test]
fn a_file_that_mixes_two_markets_of_much_the_same_price_is_refused() {
    let read_under =
        |heading| read(&format!("time,{heading},price\n1,Bitcoin,90\n2,Ether,80\n"), &btc());
    assert!(read_under("symbol").unwrap_err().contains("there are rows for both"));
    assert!(read_under("wer").is_err(), "two markets were read as one");
    for names in [
        ["Bitcoin Cash", "Ether Classic"],
        ["1INCH", "XRP"],
        ["NYSE:A", "NYSE:B"],
        [".BXBT", ".BETH"],
        ["/ES", "^GSPC"],
    ] {
        let text = format!("1760128200,5,9,1,6,{}\n1760128260,5,9,1,6,{}\n", names[0], names[1]);
        assert!(read(&text, &btc()).unwrap_err().contains("there are rows for both"), "{text}");
    }
}

#[test]
fn words_that_name_no_market_may_change() {
    for (heading, [one, other]) in [
        ("note", ["opening", "halt"]),
        ("type", ["Buy", "Sell"]),
        ("isBuyerMaker", ["True", "False"]),
        ("Vol.", ["1.2K", "950M"]),
        ("note", ["1027", "1839"]),
        ("Number of trades", ["1027", "1839"]),
        ("RSI", ["50", "51.5"]),
        ("wer", ["1027", "1027"]),
        ("id", ["501", "502"]),
        ("Unnamed: 0", ["0", "1"]),
        ("Stock Splits", ["0", "4"]),
        ("closed", ["\"Oct 10, 2025\"", "\"Oct 11, 2025\""]),
    ] {
        let text =
            format!("time,{heading},price\n1760128200,{one},116955\n1760128260,{other},116896.5\n");
        assert_eq!(read(&text, &btc()).as_deref(), Ok(CLEAN), "{text:?}");
    }
}

#[test]
fn a_file_that_names_two_markets_by_number_under_an_unknown_heading_is_refused() {
    let column = Format { column: Some("3".into()), ..btc() };
    for (text, format) in [
        ("time,wer,price\n1,1027,90\n2,1839,80\n", &btc()),
        ("time,coinmarketcap_id,price\n1,1027,90\n2,1839,80\n", &btc()),
        ("time,id,close,volume\n1,1027,90,5\n2,1027,91,6\n3,1839,80,7\n", &btc()),
        ("1760128200,1027,90\n1760128260,1839,80\n", &column),
    ] {
        let error = read(text, format).expect_err("two markets were read as one");
        assert!(error.starts_with("column 2 has both 1027 and 1839, which may number"), "{error}");
    }
}

#[test]
fn what_has_two_meanings_needs_the_option_that_the_message_names() {
    let dates = Format { dates: Some(DateOrder::DayFirst), ..btc() };
    let decimal = Format { decimal: Some(DecimalMark::Point), ..btc() };
    let column = || Format { column: Some("3".into()), ..btc() };
    for (text, why, format, rows) in [
        (
            "time,price\n01/02/2025,1\n02/02/2025,2\n",
            r#"line 2: "01/02/2025" can be read in two ways; choose with --dates"#,
            dates,
            r#"0s {"BTC": 1}, 1day {"BTC": 2}"#,
        ),
        (
            "time;price\n1;116.955\n",
            r#"line 2: "116.955" can be read in two ways; choose with --decimal"#,
            decimal,
            r#"0s {"BTC": 116.955}"#,
        ),
        (
            "1760128200,100,101,103,99,7\n",
            "line 1: say which column has the price with --column",
            column(),
            r#"0s {"BTC": 101}"#,
        ),
        (
            "time,bid,ask\n1,5,6\n",
            "line 1: say which column has the price with --column",
            column(),
            r#"0s {"BTC": 6}"#,
        ),
    ] {
        let error = read(text, &btc()).unwrap_err();
        assert!(error.starts_with(why), "{text:?} gave {error:?}");
        assert_eq!(read(text, &format).as_deref(), Ok(rows));
    }
}

#[test]
fn a_bad_row_is_refused_with_its_line() {
    for (text, why) in [
        ("time,price\n1,2\n\n2,116,955\n", "line 4: there are more cells than columns"),
        ("title\rtime,price\r\r1,1e3\r", "line 4: \"1e3\" is not a price"),
        ("time,price\r\n1.76013E+12,1\r\n", "line 2: \"1.76013E+12\" is not a Unix time"),
        ("date,price\n45940.85,1\n", "line 2: \"45940.85\" is too early"),
        ("time,price\n2,1\n1,1\n3,1\n", "line 4: this row is out of order"),
        ("time,price\n2,1\n2,1\n", "line 3: this time is repeated"),
        ("time,price\n1,0\n", "line 2: the price 0 is not above 0"),
        ("time,price\n1,0.00001234\n", "line 2: \"0.00001234\" is too small to round"),
        ("1760128200,n/a,3,1,2\n1760128260,1,3,1,2\n", "line 1: \"n/a\" is not a price"),
        ("time,price\n1,\n", "every price is missing"),
        ("time,price\n1,2\n2\n", "line 3: this row ends before its price"),
        ("time,BTC,btc\n1,1,2\n", "line 1: two columns are called \"BTC\""),
        ("time,price\n", "there are no rows"),
        ("a,b\n", "no line has a `time` or `date` heading"),
    ] {
        let error = read(text, &btc()).unwrap_err();
        assert!(error.starts_with(why), "{text:?} gave {error:?}");
    }
}

#[test]
fn a_table_takes_less_memory_than_its_file() {
    let rows = (0..10_000).map(|minute| format!("{},116896.5\n", 1_760_128_200 + 60 * minute));
    let text = rows.collect::<String>();
    let Table { times, prices, .. } = parse(&text, &btc()).unwrap();
    assert_eq!(
        (text.len(), size_of_val(&times[..]) + size_of_val(&prices[..])),
        (200_000, 160_000)
    );
}

#[test]
fn no_mutated_file_causes_a_panic() {
    let examples = [
        "time,BTC,ETH\n1760054400,121000.5,4300\n1760054460000,,4299.25\n",
        "\u{feff}note\r\n\"Time\";BTC\r\n2025-10-10T00:00:00Z;121000,5\r\n10/13/2025 00:01;9\r\n",
        "2025.10.10,20:30,116000,117000,115000,116955.00000001,7\n",
    ];
    let (examples, random) = (examples.map(Vec::from), host::Random::from_seed(1));
    let is_read = || {
        let format = if random.range(0..2) == 0 { btc() } else { Format::default() };
        read(&String::from_utf8_lossy(&fuzzing::mutate(&examples, &random)), &format).is_ok()
    };
    let read = (0..20_000).filter(|_| is_read()).count();
    assert!((100..19_000).contains(&read), "{read} were read, so one outcome went untested");
}
