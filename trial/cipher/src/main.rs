fn time(name: &str, mut f: impl FnMut()) {
    let best = (0..20).map(|_| { let t = std::time::Instant::now(); (0..1000).for_each(|_| f()); t.elapsed().as_micros() }).min();
    print!("{name} {} ns, ", best.unwrap());
}
macro_rules! run { ($l:ident) => {{
    use $l::aead::*;
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    for n in [60, 8250] {
        let mut b = vec![0u8; n];
        time(&format!("{} {n}", stringify!($l)), || { let _ = key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([0; 12]), Aad::from([0; 5]), &mut b); });
    }
}}}
fn main() { run!(ring); run!(aws_lc_rs); println!(); }
