//! h DEPLOYMENT LEDGER RECORDS STATE FROM SECONDS [pass=MS] [every=N] [keep=DIR]: replays an observer's records with cuts.
use std::io::Write;
use cpu_time::ThreadTime;
use ledger::*;
use wire::*;
#[global_allocator]
static A: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;
fn mb() -> f64 { tikv_jemalloc_ctl::epoch::advance().unwrap(); tikv_jemalloc_ctl::stats::allocated::read().unwrap() as f64 / 1e6 }
fn res() -> f64 { tikv_jemalloc_ctl::stats::resident::read().unwrap() as f64 / 1e6 }
fn records(dir: &str, after: u64) -> impl Iterator<Item = (u64, u64, Block)> {
    let mut files: Vec<_> = std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).filter(|it| it.extension().is_some_and(|e| e == "records")).collect();
    files.sort();
    files.into_iter().flat_map(move |f| {
        use std::io::Read;
        let mut r = std::io::BufReader::new(std::fs::File::open(f).unwrap());
        r.seek_relative(8).unwrap();
        std::iter::from_fn(move || loop {
            let mut h = [0; 16];
            r.read_exact(&mut h).ok()?;
            let (n, len) = (u64::from_le_bytes(h[..8].try_into().unwrap()), u32::from_le_bytes(h[8..12].try_into().unwrap()));
            if n <= after { r.seek_relative(len as i64).unwrap(); continue; }
            let mut b = vec![0; len as usize];
            r.read_exact(&mut b).ok()?;
            let plain = lz4_flex::block::decompress_size_prepended(&b).unwrap();
            return Some(borsh::BorshDeserialize::deserialize(&mut &plain[..]).unwrap());
        })
    })
}
fn opt(name: &str) -> Option<String> { std::env::args().find_map(|it| it.strip_prefix(name).map(String::from)) }
struct Out(store::Packer, usize, Option<Vec<u8>>);
impl Write for Out {
    fn write(&mut self, b: &[u8]) -> std::io::Result<usize> { self.0.write_all(b)?; self.1 += b.len(); if let Some(v) = &mut self.2 { v.extend_from_slice(b) } Ok(b.len()) }
    fn flush(&mut self) -> std::io::Result<()> { Ok(()) }
}
fn run<R: Rules>(a: &[String]) {
    let dep = Deployment::from_toml(&std::fs::read_to_string(&a[1]).unwrap()).unwrap();
    let (id, from, secs) = (LedgerId(a[2].parse().unwrap()), a[5].parse::<u64>().unwrap(), a[6].parse::<u64>().unwrap());
    let pass: Option<u64> = opt("pass=").map(|it| it.parse().unwrap());
    let warm: u64 = opt("warm=").map_or(4, |it| it.parse().unwrap());
    let keep = opt("keep=");
    let saved = std::fs::File::open(&a[4]).ok();
    let mut second = if saved.is_some() { from } else { 0 };
    let mut l: Ledger<R> = match saved { Some(f) => Ledger::load(&mut std::io::BufReader::new(f)).unwrap(), None => Ledger::found(&dep, id).unwrap() };
    l.prepare();
    let (tx, rx) = std::sync::mpsc::sync_channel::<(Vec<Piece>, bool)>(0);
    let (done, wait) = std::sync::mpsc::channel();
    let keeps = keep.is_some();
    let rec = std::thread::Builder::new().name("cuts".into()).spawn(move || {
        let (mut recorder, mut out, mut kept) = (Recorder::default(), Out(Default::default(), 0, None), vec![]);
        for (pieces, is_saved) in rx {
            if keeps { out.2 = Some(vec![]) }
            let t = ThreadTime::now();
            let mut stored = 0;
            for p in pieces { recorder.add(p, &mut out); stored += out.0.take().map_or(0, |it| it.stored_bytes()); }
            stored += out.0.finish().stored_bytes();
            done.send((t.elapsed().as_secs_f64() * 1e3, std::mem::take(&mut out.1), stored, recorder.hash())).unwrap();
            if is_saved { kept.extend(out.2.take()); }
        }
        (recorder, kept)
    }).unwrap();
    let (mut chain, mut sum, mut n, mut cuts) = (Chain::default(), [0.0; 6], 0.0, 0);
    let mut row = [0.0; 6];
    for (number, term, mut block) in records(&a[3], l.last().number) {
        let commands = std::mem::take(&mut block.commands);
        block.attested = Default::default();
        let mut checked = CheckedBlock::check(block, l.links());
        checked.commands = commands.into_iter().map(|it| Ok(Verified::checked_before(it))).collect();
        let prev = l.last().stamp.0;
        let t = ThreadTime::now();
        l.apply(number, term, &checked);
        row[5] += t.elapsed().as_secs_f64() * 1e3;
        let now = l.last().stamp.0;
        let turn = prev / 1_000_000 != now / 1_000_000;
        let is_pass = !turn && cuts > 0 && pass.is_some_and(|p| prev % 1_000_000 < p * 1000 && now % 1_000_000 >= p * 1000);
        if turn { second += 1; }
        if turn && second == from && !std::path::Path::new(&a[4]).exists() {
            let mut f = std::io::BufWriter::new(std::fs::File::create(&a[4]).unwrap());
            l.save(&mut f).unwrap();
        }
        if second < from || !(turn || is_pass) { if turn { println!("{second} {:.0} ms {:.0} MB", row[5], mb()); row[5] = 0.0 } continue; }
        let t = ThreadTime::now();
        let mut cutting = if turn { l.begin_cut(&mut chain) } else { l.begin_unsaved_cut(chain).unwrap() };
        row[0] += t.elapsed().as_secs_f64() * 1e3;
        let t = ThreadTime::now();
        let mut pieces = vec![cutting.step(&mut l)];
        while !cutting.is_finished() { pieces.push(cutting.step(&mut l)); }
        row[1] += t.elapsed().as_secs_f64() * 1e3;
        tx.send((pieces, turn)).unwrap();
        let (ms, plain, stored, hash) = wait.recv().unwrap();
        row[2] += ms; row[3] += plain as f64 / 1e6; row[4] += stored as f64 / 1e6;
        if !turn { continue; }
        cuts += 1;
        if opt("-v").is_some() || second >= from + secs { println!("{second} {row:.2?} {:.0}/{:.0} MB {hash}", mb(), res()); }
        if cuts > warm { n += 1.0; for i in 0..6 { sum[i] += row[i] } }
        row = [0.0; 6];
        if second >= from + secs { break; }
    }
    let [b, c, r, p, s, x] = sum.map(|it| it / n);
    println!("begin {b:.2} copy {c:.2} record {r:.2} ms; plain {p:.2} stored {s:.2} MB; execute {x:.1} ms");
    drop(tx);
    let (recorder, kept) = rec.join().unwrap();
    let m = mb(); drop(recorder); let m2 = mb(); drop(l);
    println!("recorder {:.0} MB, ledger {:.0} MB", m - m2, m2 - mb());
    if let Some(dir) = keep {
        std::fs::write(dir, kept.last().unwrap()).unwrap();
        for _ in 0..4 {
            let (t, c) = (std::time::Instant::now(), cpu_time::ProcessTime::now());
            let (_l, mut r) = Ledger::<R>::load_parts(kept[kept.len().saturating_sub(CUTS_KEPT)..].iter().map(|it| &it[..]).collect()).unwrap();
            let (t, c, c2) = (t.elapsed(), c.elapsed(), cpu_time::ProcessTime::now());
            r.build_trees();
            println!("load {t:.0?}, cpu {c:.0?}, trees {:.0?}", c2.elapsed());
        }
    }
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    if a[2] == "0" { run::<venues::Versioned>(&a) } else { run::<collateral::Collateral>(&a) }
}
